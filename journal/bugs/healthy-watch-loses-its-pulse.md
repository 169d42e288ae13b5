# A healthy watch could go without its pulse

**How it showed.** When a prefix watch ended, the other watches of a quiet node got no `PROGRESS` for up to half a minute. And a new prefix watch over gRPC or HTTP sent nothing while one shard was down. Callers that followed the rules left a good node.

**Cause.** Marks go in bursts, on credit, and the debt was paid at the pace of the subscriptions that were left. A watch without a cursor waited for every shard before it began.

**Fix.** A subscription that ends takes its part of the debt with it. A gateway's prefix watch waits a second for all shards, and then begins without the rest, whose snapshots come when they answer.

**Tests.** `TestAPrefixWatchThatEndsStopsNoOtherWatchsMarks`, `TestANewPrefixWatchBeginsWhileAShardIsDown`.

**Cost.** None found.
