# A backup went through `HTTPS_PROXY` unasked

**Found by** an independent test of the design.

**How it showed.** The proxy saw a backup's events, though no other command used it.

**Cause.** gRPC obeys that variable by default, and a session does not.

**Fix.** The command tells gRPC to use no proxy.

**Later.** The command [no longer uses gRPC](../backups-that-keep-up.md), and the test went with that code.

**Cost.** None.
