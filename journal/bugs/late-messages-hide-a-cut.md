# A writer that was cut off expired a live lease, because old messages still reached it

**Fixed.** A partner that answers no ping for a second counts as absent, whatever else comes from it.

**How it showed.** The simulator, seed 1215 at 5890bab9, failed L2. A writer and one follower of five nodes were unplugged, and 2 s later the writer expired a lease of 1 s whose holder was trying the other nodes.

**Cause.** The network was delivering some messages up to 2 s late. The roll call takes any message as a sign that its sender is in reach, so the writer seemed to hear most nodes until after the lease's deadline. It saw no minority at that moment, and no absence that began when the lease fell silent.

**Fix.** Only an answer to the writer's own stamp shows that a node is in reach now. One that is a second overdue holds the leases that have fallen silent since. They are still marked on time, and the hold has the usual limit. While a lease has missed a renewal, its writer pings about every sweep, however long `--suspicion` is.

**Tried first.** Dating each absence from the last answered ping did not mend the seed, since a member that seems present has no absence. Wanting such answers as the proof for every lapse was not tried: a dead replication lane would then keep the dead listed.

**Cost.** Dead leases expire later while some partner's replication lane is over a second behind. In a large cluster, nodes that share no shard with the writer are not pinged, so their late messages still count.

**Test.** `TestLateMessagesFromNodesThatAreCutOffCostNoLease`, and mutant 14e.
