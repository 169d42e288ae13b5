# `register --check` offered a hung service while its log was stalled

**How it showed.** An independent test of the clients stopped reading standard error. The service blocked on it, and was still offered 25 s later.

**Cause.** `register` wrote a note to the same pipe before it drained the instance.

**Fix.** `register` and `lock` print through the writer of a node's log, which doesn't wait for a stalled reader.

**Cost.** Beyond 4,096 unread lines, further ones are dropped and counted.

**Test.** `TestRegisterFollowsItsCheckWhateverBecomesOfItsOutput`.
