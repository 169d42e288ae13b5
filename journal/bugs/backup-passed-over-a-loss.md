# `backup` succeeded beside a loss that nobody had accepted, and replaced the last copy

**How it showed.** An independent tester of the operator's tools found it. An event was damaged on all three disks, and status said so. The next `backup` to the same file warned, exited with 0, and replaced the only file that had the event, in 3 runs of 3. Promise 62 says that nothing is given up before `accept-loss`.

**Cause.** A read's answer didn't say whether a loss was accepted, and the backup stepped over both kinds.

**Fix.** The answer says it. A backup that meets a loss which is not accepted fails, and leaves `FILE.incomplete`.

**Tests.** `TestABackupThatMeetsALossFailsUntilThatIsAccepted` and `TestAReadSaysWhetherALossWasAccepted`. With the tester's script the good file now stays.

**Cost.** New fields in the session protocol, in the gRPC backup's pages and in `GapError`. A restored stream still has no mark where the hole was: `restore` only warns of it.
