# A node that was stopped beside a full disk skipped its handover, and lost the leases' timers

**How it showed.** Of three nodes, one had a full disk and another got SIGTERM. That one exited at once, the others took over as after a crash, and a silent lease outlived its TTL by 10 s.

**Cause.** The node counted who could take its shards before its own view had it as leaving. That view still relieved the full node, so only one worker seemed to be left, and there was nothing to hand over to.

**Fix.** A node decides nothing about leaving until its view has it as leaving (`node/leave.go`).

**Test.** `TestAStopBesideADiskThatHasLongBeenFullKeepsTheLeaseTimers`.

**Cost.** A stop may take one tick longer, which is 10 ms.
