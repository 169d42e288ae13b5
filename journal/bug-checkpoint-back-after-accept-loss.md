# A checkpoint that comes back after its loss was accepted leaves the replicas with different registries.

**Open.**

**How it shows.** In a story, every copy of a shard's checkpoint is damaged, and the operator accepts the loss. One node then starts with its old checkpoint again. It lists an instance that was given up, and the other two don't. A real disk takes back a file that it had set aside only if that is ahead of the checkpoint in use, so the likelier way in is an old disk that is put back.

**Cause.** The writer skips the loss, and followers that are behind take its checkpoint. A node that starts from a checkpoint beyond the loss is not behind, and nothing compares its state with the writer's.

**What was tried.** No fix. The map can't tell such a checkpoint from a good one: records are also given up when every replica has applied them, and the state then rightly keeps their effect. Replicas would have to compare where their states last skipped a loss, which changes the protocol.

**Test.** `TestACheckpointThatComesBackAfterItWasGivenUpSplitsNoRegistry`, a story, is expected to fail.
