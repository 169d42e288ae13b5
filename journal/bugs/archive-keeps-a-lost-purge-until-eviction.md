# The archive got back what a lost history had purged only at eviction

**Found by** an independent test of recovery, as a part of [a loss at eviction](eviction-drops-events-that-the-archive-lacks.md).

**How it showed.** A `recover` gave up a trim, a deletion or a retention which had already purged the archive. The disks had those events, but the archive lacked them until `--local` was about to evict them, and for good without `--local`. A restore from the archive lacked them, and told nobody.

**Cause.** The recovered map adopts the thinned packs, and only an eviction compared them with the disks.

**Fix.** That check is now a job of its own, which runs right after a recovery or a fork (`history/wholecheck.go`). The map has how far it has come, so a restart repeats nothing. Eviction and `archive finish` go no further than that mark, and ask nobody.

The old check ran so late that nothing could outdate it. Two things can outdate a mark, and each begins the check again:

- A volume is mended, and may take the other history's thinned packs.
- A disk is put back, and may have the last copy. Its node asks for that after each start, until its `*.orphaned-*` files are deleted.

**Cost.** After a recovery, the part of the archive that the disks also have is downloaded twice. A restore from the archive lacks the events until the check has passed them. In a cluster below version 4 the check waits for the upgrade, and so does the eviction of records from before a loss. Status says so.

**Tests.** `TestTheArchiveGetsBackPurgedEventsThatTheDisksKeep`, `TestTheArchiveIsCheckedAgainOnceItIsMended` and `TestTheArchiveIsCheckedAgainForADiskThatIsPutBackLate`.
