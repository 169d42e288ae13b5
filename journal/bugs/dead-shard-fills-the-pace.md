# Appends to a dead shard held up its writer's other shards at a gateway

**How it showed.** After a dozen large events for a shard with no follower, a token's appends to the same writer's healthy shards waited 29 s.

**Cause.** A BUSY halved the limit on writes in flight to that node, to below those that were stuck. Only an answer raised it.

**Fix.** While other shards wait in line, the writes of a shard that has stored nothing for half a second stop counting, if something sent after them has been answered. That shard is sent no more until they end.

**Test.** `TestADeadShardDoesNotHoldUpItsWritersOtherShardsAtAGateway`.

**Cost.** A paced shard that stalls for half a second then waits for its writes in flight before it sends more.
