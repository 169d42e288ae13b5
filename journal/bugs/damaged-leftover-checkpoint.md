# One damaged checkpoint that nothing replaced made `vouch` useless after every power cut.

**How it showed.** A stand-in kept its checkpoint of a shard, and a bit flipped in it. Every later start found the damage again, and a node with damage refuses to be vouched for.

**Cause.** A damaged checkpoint was forgotten, but its file was left for the next save to replace. A node that no longer keeps the shard never saves one.

**Fix.** The file is moved to `SHARD.ckpt.spare`, where damage is no news. It isn't deleted, since storage that fails for a moment may do so under every copy: a start that can read it takes it back. The shard's next checkpoint removes it.

**Tests.** `TestDamageToACheckpointIsFoundOnlyOnce` and `TestACheckpointThatCouldNotBeReadIsKept`.

**Cost.** Such a file keeps its room, at most one for each shard.
