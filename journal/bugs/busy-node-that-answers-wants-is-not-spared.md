# A busy node that doesn't ration is sent the backlog again and again

**Open.** Rank 352: A Go client sends thousands of writes a second to a node that refuses them with `BUSY` but doesn't ration, where it should send a few dozen. This can prolong an overload.

**How it shows.** In a scripted test with 50 shards the client sent 4,068 writes in a second. The limit is 32, which b18acb5 kept. It was not reproduced on real processes, where such a node may soon begin to ration.

**Cause.** A `BUSY` makes the client ask for credit. An answer with no grant means that the node doesn't ration, so only each shard's own back-off is left. A full inbox or forwarder answers `BUSY` without starting to ration, and admits by weight, so a `Want` can pass where writes don't.

**What was tried.** Nothing. Either every cause of `BUSY` should start the rationing, or the client should back off from the whole node until a write succeeds. The second lets one shard's refusals delay the others.

**Test.** `TestANodeThatRefusesOnlyWritesIsSparedForAllItsShards` is expected to fail.
