# A claim before `accept-loss` spoiled the era that was to be saved

**Found by** an independent test of the archive.

**How it showed.** A `recover` lost all three disks of one shard. The operator claimed the archive, and accepted the loss later. Status then named the old era, but the other shards had deleted their part of it.

**Cause.** The old era showed as another history only by the shard's fork, which comes with `accept-loss`.

**Fix.** A claim frees nothing until every shard has saved a snapshot in the present era whose state has come as far as the earlier era's.

**Test.** `TestAClaimFreesNothingWhileAShardMayYetLoseItsState`.

**Cost.** After a claim, a shard that is down keeps the older objects of all in the bucket.
