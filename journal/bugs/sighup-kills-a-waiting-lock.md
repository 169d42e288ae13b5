# SIGHUP killed a `lock` that was waiting

**Fixed.** Until COMMAND runs, `lock` and `register` ignore it. If their terminal has gone, they give up, and leave the queue.

**How it showed.** An independent test of the clients told every candidate of an election to reload. The standbys died.

**Cause.** The signal was caught only while there was a COMMAND to pass it to.

**Cost.** None.

**Test.** `TestSignalsToALock`.
