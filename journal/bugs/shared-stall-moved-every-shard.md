# A stall of every disk moved most shards, and lasted several times as long

**How it showed.** In one whole run of `failover.json`, all five nodes slowed for a second. They shared a disk. Then 320 changes of epoch piled the shards on two writers, and appends waited 5.9 s. That run was not traced. The simulator shows the same when every disk stalls for over a second.

**Cause.** After a second each node found its followers stalled, or its writer's disk stuck, and began to seal. No seal could finish before the stall ended. So the takeovers came on top of the backlog, and favoured whichever disks had stalled last or come back first.

**Fix.** A node whose own sync has taken half a second, and four times its usual, changes no epoch for another's disk, until half a second afterwards (`shardlog/sharedstall.go`). That needs no new message. A node whose disk is well acts as before, and so does any node if a replica is silent.

Five simulated nodes, 64 shards, one seed. Each cell has the longest wait in ms and the changes of epoch, with the stalls at once, and then 40 ms apart. Three changes are the balancer's.

| stall | CPUs busy | before | after |
| --- | --- | --- | --- |
| 1.1 s | 30% | 1,617 (106); 1,926 (166) | 1,144 (3); 1,108 (3) |
| 1.1 s | 60% | 1,963 (114); 2,981 (121) | 1,375 (3); 1,172 (3) |
| 2 s | 30% | 2,649 (128); 3,129 (112) | 2,179 (3); 2,120 (3) |
| 2 s | 60% | 4,117 (128); 5,472 (103) | 2,237 (27); 2,174 (25) |
| 4 s | 30% | 8,033 (143); 8,278 (131) | 4,840 (73); 4,823 (28) |
| 4 s | 60% | 8,974 (146); 8,601 (134) | 4,445 (17); 5,641 (23) |

The changes that are left after the longer stalls were not traced. The fix was not staged on real processes.

**Test.** `TestAStallOfEveryDiskMovesNoShardAndDoesNotGrow`.
