# COMMAND did not inherit descriptors 3 and 4

**Fixed.** The supervisor's pipes take numbers that were not inherited. That holds for `lock` and `register` too.

**How it showed.** An independent test of the fixes to consumers found it. `consume ... -- sh -c 'cat >&3' 3>>out` parked 5 of 5 good events.

**Cause.** The two pipes were always 3 and 4.

**Cost.** None.

**Test.** `TestACommandInheritsEveryDescriptor`.
