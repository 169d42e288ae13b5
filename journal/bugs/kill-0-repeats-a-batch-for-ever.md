# A COMMAND that ran `kill 0` had its batch repeated for ever

**Fixed.** COMMAND has a process group of its own.

**How it showed.** An independent test of the fixes to groups found it. One event was handled each second, and never acknowledged.

**Cause.** The supervisor was in the same group, and took the signal for a service manager's.

**Cost.** None.

**Test.** `TestACommandMaySignalItsOwnGroup`.
