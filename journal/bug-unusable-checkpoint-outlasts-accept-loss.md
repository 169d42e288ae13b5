# A shard whose last checkpoint can't be decoded stays down after `accept-loss`.

**Open.**

**How it shows.** In a story, two copies of a shard's checkpoint are damaged. The third passes its checksum but can't be decoded, as if another release had written it. Status says to run that release, but that node also advises `accept-loss`. The loss is accepted, and the shard stays down. It goes on once that node's disk is replaced.

**Cause.** The holder finds no copy at its peers, so it reports a loss. The others are sent its copy each time that they ask, and a writer skips a loss only once every member has said that it has none.

**What was tried.** No fix. Skipping the loss would overwrite a checkpoint that the right release could still read. Not reporting it would leave no way on but an empty disk, if no release can.

**Test.** `TestAShardGoesOnOnceItsLastCheckpointIsGivenUpAsUnusable`, a story, is expected to fail.
