# A node's timers visit only its own shards

## The problem

An idle node was said to take 0.2 core, and each further node 0.6 under load. We profiled 25 nodes with 1,024 shards and TLS on 14 threads, at 30,000 appends a second in all. Each node took 0.29 core for its 1,200 appends a second, of which these did not follow the work:

| in samples of all nodes, of 10,960 | | what was done |
| --- | --- | --- |
| choosing each written shard's best followers, in every sweep | 315 | It weighed every member twice. The next home is taken at once if nothing could beat it, and a test compares the two ways. |
| the log's sweep and review, without that | 410 | They visit the shards of which the node is a home or a replica: an eighth here. |
| the lease sweeps | 233 | They visit the shards that have lease timers. |
| counting the voters, in every turn | 214 | That copied the list of members. |
| the detector's watch, in every turn | 149 | It looked each member up in a map, twice. |
| encoding and decoding by reflection | 570 | Nothing. |
| the detector's tick, tokens, repair's plans | 280 | Nothing. |

No decision changed: twenty seeds of the simulator have the same trace before and after.

In three runs in turn, new, old and new, the ticks had 982, 1,779 and 1,083 samples, and whole flushes 1,903, 3,039 and 2,300. That is about 0.02 core a node. All nodes together took 7.5, 8.6 and 8.4 cores, so **the gain in the total is within the noise.** Fifty nodes, and idle ones, were not measured.

On real machines with 20,000 sessions a node and a map every 10 ms, two more showed. Each new route walked all sessions for the few that hear of it at once, and each session's update made its routes anew. Those were 5% of the protocol thread. There is now a list, and a shard's route is made once. That gain was not measured.

## Wrong guesses

- **Heartbeats were thought to be most of it.** All reflection together is 0.011 core a node. A second, hand-written encoding of them is not worth that.
- **Most of what a lightly loaded node costs is rounds:** waking, and a system call and a TLS record for each small envelope. Only [pacing](cost-of-a-round.md) lowers that, at the price of a wait.

The lease sweep is still one turn, and visits each lease three or four times. With 17,000 leases on a node that is 5% of a full protocol thread.
