# One token's subscriptions can make a turn so long that other nodes take the node for silent.

**Open.**

**How it showed.** In an independent review, a read-only token held 260,000 subscriptions in one shard, within its budget, and the shard changed epochs up to three times. No answer was wrong, and appends waited up to 172 ms.

**Causes.** The time of each turn was measured on a busy machine. While the subscriptions were being made, some turns took 10 to 35 ms of CPU. That run moved no shard.
Two steps also visit every subscription in one turn, whatever the token's allowance. Those that a record is not offered to all fall behind at once, which took 35 to 55 ms. And when the shard moves they are all told at once, which took over 100 ms.

**What was tried.** Only the measurements. A limit for each shard was rejected, since one turn can serve many shards. Subscriptions would have to fall behind, and end, in groups that are dealt with over later turns. That changes how a live watch knows its cursor, where a mistake is a gap, and it was not attempted.
A lower `--max-token-memory` shortens these turns in proportion.

**Test.** `TestATurnVisitsOnlySoManyOfATokensSubscriptions`, in `watch`, is expected to fail. It shows the two steps.
