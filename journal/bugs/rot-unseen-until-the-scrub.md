# Status passes beside damage that the scrub has yet to reach

**Fixed.** Rot is found within a stated period, or status fails: see [the scrub's period](../scrub-period.md). No system can promise more, for the reason below.

A clean status says that the next disk may be lost. But a device can rot, or be written to below the file system, with no sign in any file's times. Until a read or the scrub reaches that record, the node counts it as a copy. If the same record is damaged so on a second disk and the third is lost, it is gone. The scrub reads 50 MiB/s and rests four times as long, so it comes back to a file of a 100 GiB log after about three hours. A file that a program changes under a running node waits for the scrub too, or for the next start.

An independent tester of the operator's commands found it, with files that were changed during a stop. [That case is fixed](clean-status-before-a-check.md), as is any damage to the newest 256 MiB during a stop.

**Why no fix closes it.** Only a read can show such damage, and it can come just after any read, also between the last read and the answer of status. A status that is never wrong about it would never pass. Each remedy only shortens the time.

**What was tried.** The check at a start was also run over whole logs, with every file in doubt. For 1 GiB on a fast, busy machine, status then passed after 1.2 and 1.6 s instead of 0.1 to 0.2, so a terabyte would take about twenty minutes. That would be the price of each step of every rolling restart, and it closes nothing: a disk that rots a moment later is as before. So it is kept for the files that give a reason.

**What to do.** Before you give up a disk that still works, drain its node. To have a node read its whole log now, stop it, run `touch log/*.log` in its data directory, start it, and wait for `status --check`.

**Tests.** `TestRotIsFoundWithinThePeriodOrTheCheckIsOverdue` and `TestAScrubThatCannotReadIsOverdueUntilItHasCaughtUp` replace one that wanted damage known before anything had read it.
