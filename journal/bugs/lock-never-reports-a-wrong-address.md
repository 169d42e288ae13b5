# `tideline lock` never reported a wrong address

**Fixed.** After each `--timeout` it says why it is not in the queue, and tries again. In Go that is `LockOptions.OnRetry`.

**How it showed.** By reading [the fix that has it outlast an outage](lock-gives-up-in-an-outage.md). It said only that it was waiting for the lock.

**Cause.** The loop dropped each error. It can't stop at one, since a wrong address looks like an outage.

**Cost.** None.

**Test.** `TestALockSaysWhichAddressItCannotReach`.
