# The simulator called a cluster calm while it replaced a follower whose disk had filled.

**How it showed.** Seed 565802986071 failed L1, at 272d62b with the watches' allowances cut to almost nothing. A 1 s lease was due to go at 4.245 s. At 4.219 a disk filled by itself, on a follower that also led the epoch store. The writer sealed its epoch, and the store took 389 ms to close it, since the old leader campaigned just after it had voted for its successor. So the writer was in doubt for over 300 ms, warned of it, and gave the lease its grace, all as [promised](../docs/guarantees.md#when-a-writer-is-in-doubt).

**Cause.** The checker was wrong. It knew that a writer's disk can fill with no script's help, but not a follower's.

**Fix.** If an epoch is closed for a follower's full disk, and that simulated disk did say that it was full, L1 allows that shard's leases the time between the first seal and the next epoch. It allows the grace only if that took 200 ms or more, which a sweep can count as 300. The usual replacement takes a few milliseconds, and gains as much.
At first the disk had to be full still when the epoch closed. In seed 624032392782 at 07a3f62 it was given room 2 ms after the seal, the close took 447 ms, and L1 failed in the same way. So a disk that was full when its node was asked to seal that epoch counts too, for a writer as for a follower.
A review then ran the same story for a writer, and one seed of sixty failed L1. The full writer had finished a follower's seal, so the map gave the reason `left sealed`. That reason now counts too, if the writer changed and its disk did say that it was full.

**Test.** `TestALeaseThatRunsOutWhileAFullFollowerIsReplacedGetsOnlyTheGrace` fails L1 with the old checker, and passes 20 seeds with the new. Its case in which the disk gets room failed on all twenty with the first version. Each seed passes with its change.
The writer's side has `TestALeaseThatRunsOutWhileAFullWriterIsReplacedGetsOnlyTheGrace` and `TestALeaseGetsOnlyTheGraceIfAFullWriterFinishesItsOwnReplacement`.

**Cost.** None to the system, which is unchanged.
