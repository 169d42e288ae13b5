# On a machine with no CPU to spare, one token's subscriptions can still cost a node its shards.

**Fixed.** While turns take half of a node's time and progress marks are most of its work, the tenant with most subscriptions gets no more (`node/watchshare.go`). Waiting until the node counted as busy, at 80%, still lost the shard in 6 of 6 seeds. Subscriptions that exist when a machine loses its CPU stay, and the node is then relieved as any slow one is.

**How it shows.** At a load average of 180 to 285 on 32 cores, the review's test of 260,000 subscriptions failed 2 runs of 8. The node was silent for under 0.1 s, and short of CPU for a second or two. Its shard moved and came back, and appends waited up to 0.6 s. The test checks no answers.

**Cause.** A token's budget counts the memory of its subscriptions, and not their work. Each has a progress mark every 2 s, so a full budget is 130,000 messages a second, however little CPU the node gets. The simulator shows that this is enough. What paused the real node was not found.

**What was tried.** The work of a turn is bounded, for [subscriptions that exist](crowd-of-subscriptions.md) and for [new ones](subscriptions-made-at-full-speed.md), which are also paced. That took the failures from 7 runs of 8 to 2. Fewer marks would break the promise of one every 2 s, and clients would subscribe afresh.

**Test.** `TestOneTokensIdleSubscriptionsCostANodeWithLittleCPUNoShard`, a story, failed before.
