# A stream's cursor repeats events after two changes of the number of shards

**Open.** Rank 182: A stream's saved cursor that isn't saved again between two restores into other numbers of shards says resync, and may repeat events. The restore names it. Let readers save their cursors in between.

**Found by** an independent test of the backup fixes. From 2 shards to 4 and then 3, nine of twelve cursors repeated.

**Cause.** Nothing says which stream a cursor is of. The first restore gives it an offset in every shard, and so the second takes it for a prefix's.

**What was weighed.** Nothing was built. An exact cursor needs an offset for each pair of old and new shard, or the stream's name. Either is a new format of cursor. The pairs don't fit a value's 64 KiB: from 256 shards to 255 they are 65,280. No saved cursor has the name, and the event before it may be any stream's. To take the later of the two bounds would be exact for no cursor either, and would skip events.

**Test.** `TestAStreamsCursorStaysExactThroughTwoChangesOfShards` is expected to fail.
