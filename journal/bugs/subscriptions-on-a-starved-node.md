# On a machine with no CPU to spare, one token's subscriptions can still cost a node its shards.

**Open.** Rank 360: On a machine with no CPU to spare, one token's hundreds of thousands of watches can make a node's shards move.

**How it shows.** At a load average of 180 to 285 on 32 cores, the review's test of 260,000 subscriptions failed 2 runs of 8. The node was silent for under 0.1 s, and short of CPU for a second or two. Its shard moved and came back, and appends waited up to 0.6 s. The test checks no answers.

**Cause.** A token's budget counts the memory of its subscriptions, and not their work. Each has a progress mark every 2 s, so a full budget is 130,000 messages a second, however little CPU the node gets. The simulator shows that this is enough. What paused the real node was not found.

**What was tried.** The work of a turn is bounded, for [subscriptions that exist](crowd-of-subscriptions.md) and for [new ones](subscriptions-made-at-full-speed.md), which are also paced. That took the failures from 7 runs of 8 to 2. Fewer marks would break the promise of one every 2 s, and clients would subscribe afresh. It needs a quota on a token's work, and [there is none](../../docs/security.md#what-tokens-dont-protect).

We then told the tenant with most subscriptions "busy" while marks were most of the node's work. From 80% of the node's time, the story still failed in 6 of 6 seeds. From 50% it passed in 8 of 8. But under the race detector, ordinary crowds of watchers within their budget were then turned away, and so might a tenant's be that move in a failover. That costs more than a shard's move, so it was taken out.

**Test.** `TestOneTokensIdleSubscriptionsCostANodeWithLittleCPUNoShard`, a story, is expected to fail.
