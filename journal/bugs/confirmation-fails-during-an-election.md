# `confirm-recovery` exited 1 just after a node's return

**Found by** an independent test of recoveries, four times, without the message. It was then called in a loop while leaders restarted, and 41 calls of about 1,700 failed.

**Cause.** The command waits until the shards serve, which they do during an election. It then took one status without a leader for a lost quorum. Nothing was changed, and a repeat worked.

**Fix.** It outwaits an election, as `accept-loss` does.

**Test.** `TestAConfirmationOutwaitsAnElection`.

**Cost.** Without a quorum, it refuses 3 s later.
