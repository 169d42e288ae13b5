# A restore under `--max-bytes` reported success with whole shards empty

**How it showed.** A cluster at its limit was restored into one with the same flags. The first shards had no events, not even those from just before the backup.

**Cause.** The backup held one shard after another, and was restored in that order. To the limit, all of shard 0 was the oldest history.
A restore also splits batches, so the log grew past a limit that it had fitted.

**Fix.** A backup takes the shards side by side, in 32 rounds, each with the same share of every log. A restore finishes a round before it begins the next.
At the end it waits until the horizons stand still. It fails if a shard has lost its newest event, and warns if any has lost its oldest.

**Tests.** `TestARestoreUnderALimitKeepsEveryShardsNewestEvents` and `TestARestoreFailsIfALimitEmptiesAShard` (both slow).

**Cost.** A backup makes up to 32 more reads of each shard (13 s in all for 256 small shards on a busy machine), and a restore takes 3 s longer. The pages of a file are no longer in order of shard,
so an earlier build calls a new file damaged. Earlier files are still restored, in their own order and with the same check.
