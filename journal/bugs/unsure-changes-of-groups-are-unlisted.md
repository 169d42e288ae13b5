# `confirm-recovery` didn't list the unsure changes of groups and fences

**Found by** an independent test of recovery. A recovery leaves out an unsure deletion of a group or removal of a fence, and a reset that would skip events. Any may have been acknowledged, and the operator couldn't know which to repeat.

**Cause.** The listing went through the unsure records for trims alone.

**Fix.** It also names each such record from which the state still differs.

**Test.** `TestUnsureChangesOfGroupsAndFencesAreListedUntilTheyAreRepeated`.

**Cost.** The command reads the unsure records twice. A fence has no revision, so one that is removed and raised again is listed again while the record is retained.
