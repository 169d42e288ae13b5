# A stream's cursor repeats events after two changes of the number of shards

A stream's saved cursor that wasn't saved again between two restores into other numbers of shards said resync, and could repeat events.

**Found by** an independent test of the backup fixes. From 2 shards to 4 and then 3, nine of twelve cursors repeated.

**Cause.** Nothing says which stream a cursor is of. The first restore gives it an offset in every shard, and so the second takes it for a prefix's.

**What was weighed.** An exact cursor needs an offset for each pair of old and new shard, or the stream's name. Either is a new format of cursor. The pairs don't fit a value's 64 KiB: from 256 shards to 255 they are 65,280. No saved cursor has the name, and the event before it may be any stream's. To take the later of the two bounds would be exact for no cursor either, and would skip events.

**Fix.** A restore takes [only a multiple of the old shards](../salvage.md#only-multiples). A new shard then needs only its one parent's offset, so a prefix's cursor is exact too, and it no longer matters which kind a cursor is.

**What remains.** Such a cursor still stands for every shard. If the second backup lacks events after it in any of them, it is listed as overtaken and says resync, though its own stream may lack none. It repeats and skips nothing.

**Tests.** `TestAStreamsCursorStaysExactThroughTwoChangesOfShards` goes from 2 shards to 4 and 12. `TestCursorsFromAMergingRestoreStayExactInMoreShards` takes cursors that 5a5ee95c moved from 6 shards to 4 on to 12.
