# A backup that retention overtook lacked events that were retained when it began, and said nothing

**How it showed.** A slow backup under `--max-bytes` lost a shard's oldest events to the limit. It succeeded and counted the events that it had copied before the gap, which a restore leaves out. Neither command said so.

**Cause.** The file recorded that a horizon had risen, but nothing reported it. And a shard's horizon was first read only after the earlier shards had had a turn, so a rise before that left no trace.

**Fix.** Every shard's two ends are read before any copying. `backup`, `restore` and `restore --check` say how many shards were overtaken.
The backup does not fail for it: those events are no longer retained, a second try would lack them too, and a cluster at its limit could then never be backed up. To hold up retention would let a slow reader fill the disks.

**Test.** `TestABackupThatRetentionOvertakesHasTheNewestEvents` (slow) now demands the warning too.

**Cost.** None known.
