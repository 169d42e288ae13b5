# Status passed before a restarted node had checked log files that changed while it was stopped

**How it showed.** An independent tester of the operator's commands stopped a node, flipped a byte of an event in a closed log file, and started it. `status --check` passed within a second. After the same on a second node and a wipe of the third, the event was gone, though each bad disk had come only after a clean status.

**Cause.** A start believes the sidecars. Only the scrub read closed files, at 50 MiB/s, and status knew nothing of it.

**Fix.** A start reads the files that it has reason to doubt at once, at full speed, and status lists a problem until that is done (`storage/startcheck.go`). A check that finds nothing leaves the disk sound. Those files are:

- Each that was written to, replaced or copied since the node last knew it to be good. A sidecar's modification time is set from its log file's change time, which no program can set. The two are compared for equality, so the clock may be wrong. The scrub renews that stamp.
- The newest 256 MiB, or 256 files, whatever their times. That is all of a small log.

Checkpoints, the Raft log and the identity were read at each start already. [Damage that no time shows](rot-unseen-until-the-scrub.md) is still open.

**Tests.** `TestALogFileThatChangedDuringAStopIsAProblemUntilItsDamageIsKnown`, `TestEachStartChecksTheNewestLogFiles`, `TestACheckThatAStopCutsShortGoesOnAtTheNextStart` and `TestASoundCopyIsCheckedOnceAndIsNotDamaged` fail without the check, and `TestStatusListsANodeUntilItHasCheckedItsLog` (slow) follows it into status. On three real nodes, the tester's event is now read back.

**Cost.** Each start reads up to 256 MiB more, beside its other work: with a log of 1 GiB, status passed 0.4 to 0.6 s after a start, instead of 0.1 to 0.2. The whole log is read once, as fast as the disk allows, after a copy, a `chown -R`, a backup by hard links, or an upgrade from a version without stamps. The node serves and is ready meanwhile, but `status --check` fails.
