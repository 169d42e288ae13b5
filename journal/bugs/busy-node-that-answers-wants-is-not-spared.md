# A busy node that doesn't ration is sent the backlog again and again

**Fixed.** If a node answers `BUSY` through two `Want`s in a row and stores nothing, the client sends it one append at a time, with a back-off, until one is stored.

A Go client sent thousands of writes a second to a node that refuses them with `BUSY` but doesn't ration, where it should send a few dozen. This can prolong an overload.

**How it shows.** In a scripted test with 50 shards the client sent 4,068 writes in a second. The limit is 32, which b18acb5 kept. It was not reproduced on real processes, where such a node may soon begin to ration.

**Cause.** A `BUSY` makes the client ask for credit. An answer with no grant means that the node doesn't ration, so only each shard's own back-off is left. A full inbox or forwarder answers `BUSY` without starting to ration, and admits by weight, so a `Want` can pass where writes don't.

**What was tried.** Only the fix. Having every cause of `BUSY` start the rationing would not cover a full forwarder, since the `Want` is answered by the target. One shard's refusals can delay the others by one back-off, of 250 ms at most, and only while none of them stores a write.

**Test.** `TestANodeThatRefusesOnlyWritesIsSparedForAllItsShards`.
