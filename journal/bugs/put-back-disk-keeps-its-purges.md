# A disk that was put back kept the purges of a history that was given up

**Found by** an independent test of recovery, together with [a hang](read-hangs-at-a-lost-trims-purge.md). Events that a lost trim, deletion or retention had removed were only at the survivor. Status was clean, and they went with its disk.

**Cause.** A purged event's offset stays in `Held`, so repair found no gap.

**Fix.** A node that has taken a log back reads all that it has from before the last loss, and asks every member for the stubs and holes that no floor or trim explains (`history/refill.go`). The disk writes those packs again with the records (`storage/refill.go`). The node is catching up until a pass finds nothing. Meanwhile it warns any peer that copies from it, and that peer makes a pass too.

Three other ways were weighed:

- To count such stubs as missing makes each a loss if no node has the event, which is the very case in which a disk is put back.
- To take the stub for proof of the trim lets a history that was given up delete events of the one that was chosen. That breaks rule 25.
- To report the disk leaves the operator nothing safe to do. It may have last copies, and a drain would copy its stubs.

The first version had the clearing of a disk's damage wait for the refill, which waits for that before it rewrites a damaged pack.

**Tests.** `TestRepairBringsBackEventsThatALostTrimHadPurged` and the stories after it, and `refill_test.go` in the storage.

**Cost.** Such a node reads its older records once after each start, at the pace of repair, until its `*.orphaned-*` files are deleted. It reads a shard twice if it has found anything there. Stubs that were copied into a log wait for `--pack-after`.

**What it doesn't cover.** [Disks that keep their identity](raft-logs-lost-disks-keep-their-purges.md) and [a peer that restarts](restarted-node-keeps-copied-stubs.md) were mended later. Until a pass ends, a read at that node still says that history begins after those events.
