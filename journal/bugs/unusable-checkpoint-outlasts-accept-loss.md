# A shard whose last checkpoint couldn't be decoded stayed down after `accept-loss`.

**How it showed.** In a story, two copies of a shard's checkpoint were damaged. The third passed its checksum but couldn't be decoded, as if another release had written it. Status said to run that release, but that node also advised `accept-loss`. The loss was accepted, and the shard stayed down.

**Cause.** The holder found no copy at its peers, so it reported a loss. The others were sent its copy each time that they asked, and a writer skips a loss only once every member has said that it has none.

**Fix.** A node that is asked for a state beyond an accepted loss says that it has none if it can't decode its own checkpoint. Before a replica saves the new state, it renames the old file to `checkpoints/SHARD.ckpt.given-up`.

**Tests.** `TestAShardGoesOnOnceItsLastCheckpointIsGivenUpAsUnusable`, which was expected to fail and now passes as it was, `TestAnUnusableCheckpointThatWasGivenUpIsKept` and `TestARetiredCheckpointIsKeptButNotUsed`.

**Cost.** That file takes room until an operator deletes it, at most one for each shard.
