# A large checkpoint made a slow disk count as stuck

**How it showed.** An independent tester of [the fix for hung reads of checkpoints](hung-checkpoint-read.md) limited reads to 6 MB/s on real processes. When the scrub read a checkpoint of 30 MB, nodes said that their disks were stuck, and epochs ended. No append failed.

**Cause.** That fix timed the whole file as one read.

**Fix.** Each MiB is timed by itself. With the tester's script there was then no alarm, at 5 MB/s.

**Test.** `TestALargeCheckpointIsTimedPieceByPiece` failed before.

**Cost.** A disk that is slow, but reads each MiB within 3 s, keeps its shards.
