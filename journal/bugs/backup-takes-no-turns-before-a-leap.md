# After a whole restart, a backup could not be restored under a smaller `--max-bytes`

**Found by** an independent test of [the leap at every cold start](../leaping-after-a-doubtful-end.md), by reading. On real nodes, 191 MiB in four shards were restored under a limit of 100 MB. The restore stopped part way, since the limit had removed all of shard 0. With 0.4.0 it ended, and each shard had lost only its oldest events.

**Cause.** A backup copies the shards in 32 turns, so that the file ends with every shard's newest events. A turn took its share of the offsets, and a leap is nearly all of those. So the first turn copied all that a shard had from before it. 0.4.0 takes turns in the same way, but seldom leaps.

**Fix.** A cut names the shard's skipped and lost offsets, and a turn leaves them out of its share.

**What remains.** The command of 0.4.0 ignores them, and its nodes name none. Such a file is whole, and restores under a limit that holds it.

**Test.** `TestShardsTakeTurnsThoughTheirOffsetsHaveSkipped`.
