# COMMAND's children outlived a member that was killed with its supervisor

**Fixed.** A batch's process groups get the tripwires that a lock's have.

**How it showed.** An independent test of the fixes to groups found it. A pipeline handled events 4 to 6 after the next member had done 13.

**Cause.** Only the parent-death signal was left, which reaches only COMMAND.

**Cost.** One more short process for each batch, which makes the group. [A group under a second old](new-process-group-outlives-the-lock.md) may be missed, as under a lock.

**Test.** `TestACommandsChildrenStopIfMemberAndSupervisorAreKilled`.
