# `register` exited 1 for a COMMAND that had succeeded

**How it showed.** An independent test of the clients let COMMAND exit 0 in an outage, well within its lease.

**Cause.** The failure to deregister was returned.

**Fix.** With a COMMAND it is only noted, unless the lease was lost.

**Cost.** None.

**Test.** `TestRegisterGivesItsCommandsCodeThoughItCannotDeregister`.
