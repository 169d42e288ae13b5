# A mistaken `vouch` beside a deposed writer made no leap, and the replicas then differed

**Found by** an independent test of vouching and of copied directories.

**How it showed.** A writer was cut off, and the other two went on. They died, and one came back on an old disk, which was vouched for. Their epoch and offsets were given again. The third returned with no complaint, and served other events there.

**Cause.** Only the replies to a seal decided on a [leap](../leaping-after-a-doubtful-end.md). The writer's proves where its epoch ended, but not that the map lacks no later one.

**Fix.** A voter whose restart check passed only by an operator's word says so with its Raft messages. A leader that hears it has every shard leap, ahead of any close that it takes. The replies could not carry this: the writer may decide before anyone is vouched for.

**Test.** `TestAMistakenVouchBesideADeposedWriterLeaps`, and a mutant. The script passes unchanged.

**Cost.** After such a `vouch` every shard changes its epoch, even one that was serving. It takes cluster version 3.

**What remains.** [The deposed writer's own tail](mistaken-vouch-commits-a-deposed-writers-tail.md).
