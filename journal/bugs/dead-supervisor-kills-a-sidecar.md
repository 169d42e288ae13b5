# A dead supervisor's holder killed processes that were not COMMAND's

**Fixed.** The holder spares the descendants that it had before the supervisor began, and their groups. That goes for `lock` and `register` too.

**How it showed.** An independent test of the fixes to groups found it. After `sidecar & exec tideline consume`, killing one supervisor killed the sidecar. This came with running batches under a supervisor.

**Cause.** The holder took all its descendants for the supervisor's orphans.

**Cost.** A look at them before each batch, if there are any.

**Test.** `TestADeadSupervisorsMemberKillsOnlyItsCommandsProcesses`.
