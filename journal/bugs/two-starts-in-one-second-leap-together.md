# Two starts from the same snapshots in one second gave the same offsets

**Found by** [an independent test of cold starts](../reviews/cold-starts-and-the-archive.md).

**How it showed.** Disks that were put back, and started 0.9 s after an earlier start, gave its offsets and fencing tokens again.

**Cause.** A leap landed at the clock's floor for the whole second.

**Fix.** It counts the part of the second too (`LeapFloor` in `shardmap/floor.go`). The command already carries an offset, so no format changes.

**Cost.** None. Clocks that are set back between the two starts can still repeat offsets, since the disks have nothing else to go by.

**Test.** `TestTwoStartsFromTheSameSnapshotsInOneSecondGiveNoOffsetTwice`.

The mutant 23w then survived its story, whose two sides had leapt together. The parent now starts half a second later, and the story catches it again.
