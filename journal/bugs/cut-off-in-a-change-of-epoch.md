# Two replicas that are cut off in a change of epoch serve nothing until a link returns

**Open.** Rank 304: Two replicas that lose every way to the epoch store during a failover serve nothing until a link returns.

**How it shows.** A writer seals its epoch and proposes the close, and just then it and one follower lose every way to the epoch store. They can talk, and the shard is down.
So it is if the writer dies while its two followers have no such way. Nothing is lost, and the shard serves again when a link returns.

**Cause.** Only the epoch store can end an epoch.

**What was tried.** [Any path of working links now does](replicas-far-from-the-store.md), and one that works only inwards brings the map. No pattern of `make sim-cuts` on four nodes is left.

**Why no fix is safe without a path.** The two can't tell whether their close arrived. If they went on in the old epoch and it did, their writes would lie beyond its end, and be lost.
If they went on in the new one and it didn't, another close could win, with the same result. Nor can two followers take over alone: the writer may be alive beside the store, where it ends the epoch by itself and goes on with other followers.
Asking the store before sealing only moves the moment, since links can fail just after any answer.

The argument holds while only the store fixes an end (rule 6), and a replica answers any seal. It doesn't exclude another protocol, in which two replicas that have answered no rival's seal bind themselves to one close and go on. That promise would have to outlive an old disk, and clients would need routes to an epoch that no map has. We did not try it.

**Test.** `TestTwoReplicasServeThoughTheyAreCutOffInAChangeOfEpoch` is expected to fail.
