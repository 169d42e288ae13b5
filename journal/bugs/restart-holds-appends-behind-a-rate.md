# After a restart, appends beyond a rate hold up their client's other appends

**Open.** Rank 345: For some seconds after a node restarts, it delays appends beyond a namespace's rate instead of refusing them. The same client's later writes to those shards wait behind them, in any namespace. Use a separate client for a namespace that may exceed its rate.

**Found by** [an independent test](../reviews/the-promises-at-0268506d.md). In rolling restarts, Go clients' appends waited up to 2.9 s while those over gRPC and HTTP took under 0.1 s. Only runs with a rate showed it. The same code is in 0.4.0. It breaks "refused at once" in promise 89.

| the rate, with 30 appends a second offered | longest wait in another namespace, on six seeds |
| --- | --- |
| 1,000 | 3 ms |
| 10 | 0.4 to 4.1 s |
| 3 | 2.5 to 5.4 s |

**Cause.** A new process [puts off its first second's worth](restart-refuses-appends-within-the-rate.md) with RETRY (`earning` in `quota/meter.go`). That is a second of the whole cluster's rate, which a writer with a fifth of it takes five seconds to earn. A client keeps its writes to a shard in order, so the rest wait. With that condition taken out, the test passes.

**What could be done.** End `earning` after a second of being asked, or once the leader has given this writer its share. Neither was tried.

**Test.** `TestAppendsBeyondARateHoldUpNoOthersAfterARestart` is expected to fail.
