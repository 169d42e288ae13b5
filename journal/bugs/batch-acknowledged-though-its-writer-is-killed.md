# A batch was acknowledged though its writer had been stopped

**Fixed.** After exit status 0 the supervisor waits for all of COMMAND's descendants, and says so after 2 s. If it has to stop them, the batch has no verdict.

**How it showed.** An independent test of the fixes to consumers found it. With `exec > >(writer)` in bash, 0 of 5 events were written, with no lag and no message. a2e46cfa wrote all 5.

**Cause.** The supervisor sent the children SIGTERM as soon as COMMAND had exited, as it does for `lock`, and still reported success.

**Cost.** A COMMAND that leaves a daemon holds up its consumer until that exits. A limit on the wait would either lose a slow writer's batch or repeat it for ever.

**Test.** `TestABatchWaitsForTheChildrenOfItsCommand`.
