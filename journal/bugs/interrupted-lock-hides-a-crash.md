# An interrupted `lock` or `register` exited 0 though COMMAND crashed as it stopped

**Fixed.** A fatal signal other than SIGTERM and SIGINT now gives 128 plus its number.

**How it showed.** An independent test of the clients had COMMAND abort on SIGTERM, or work on until it was killed.

**Cause.** After an interrupt the supervisor passed on only an exit status.

**Cost.** A COMMAND that ignores SIGTERM gives 137, where it gave 0.

**Test.** `TestSignalsToALock`.
