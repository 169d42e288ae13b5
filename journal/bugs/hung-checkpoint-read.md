# A read of a checkpoint could hang for good, and status listed no problem

**How it showed.** An independent tester noted that [the fix for hung reads](hung-reads-kept-their-shards.md) timed only the log. On real processes, the scrub's read of a checkpoint was made to hang, and `status --check` passed for the minute that we watched. That shard's checkpoint can be neither loaded nor saved meanwhile.

**Cause.** Checkpoints are read outside the pool whose jobs were timed.

**Fix.** Each read of a checkpoint after the start is timed too, and makes the disk stuck after 3 s.

**Test.** `TestAReadOfACheckpointThatHangsIsTimed`. On real processes, status now names the node, and its shards move.

**Cost.** A disk that takes that long over one checkpoint lost its shards, until [each MiB was timed by itself](large-checkpoint-looked-stuck.md).
