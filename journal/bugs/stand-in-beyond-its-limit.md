# A stand-in stayed far over its `--max-bytes` for as long as a home was on probation

**How it showed.** `make sim-long` failed at 272d62b, with seed 331192471260: the fullest log usually had 85,650 bytes, and the limit was 51,200. The six minutes that `make test` plays pass. Fifteen minutes of that seed failed too, and at ad4b8b0 twenty pass.

**Cause.** Since [only a node's own shards count towards its limit](every-byte-was-history.md), a stand-in can drop its copy only once the homes have it. A home that is on probation gets nothing of the open epoch. With a fault every minute, probations grew to many minutes, and some node was nearly always standing in.

**Fix.** A node says in its heartbeats when its log is over the limit by more than an eighth. While such a node stands in for a shard, that shard's probation is 4 s, however often it has left. Nothing more is deleted, and the soak is unchanged.

**Tests.** `TestALongProbationDoesNotKeepAStandInBeyondItsLimit` failed on all of twenty seeds before, and passes on them. `TestALogIsBeyondItsLimitOnlyIfItIsWellOver` checks the real Store. The four hours of that seed now pass, with a fullest log of about 57,000 bytes.

**Cost.** Beside a stand-in that is so far over, a node that flaps gets its shards back after 4 s each time, so there are more changes of epoch: [two to five times as many](../reviews/of-watches-keys-and-timeouts.md), and in later runs up to seven. Those were six simulated runs on 4, 5 and 7 nodes, with every log at its limit and one node down for 5 s of every 15: 172 to 369 epochs in five minutes, against 28 to 54. Writers changed exactly as often as without the fix, and no append waited over 50 ms. While a home is really absent, its stand-in can still be over its limit. Heartbeats have one more optional field.
