# A damaged checkpoint was set aside over the good one that had replaced it.

**How it showed.** In an independent review, a checkpoint had a bad inode, so the node saved the next under its spare name. The file system was then mended, which left an empty file. The next start had no checkpoint of that shard, and only a peer could supply one.

**Cause.** The spare name has two uses: for a good checkpoint while the usual name is broken, and for a damaged one that is set aside. The second overwrote the first.

**Fix.** A damaged checkpoint stays where it is if there is a spare already. The next save replaces both.

**Another way in.** One failed read sets a good checkpoint aside, and the next save deleted it, even if that was of an older state. A node without a checkpoint saves any that a peer has, even one that is too old to replay from. Now a save reads the spare first, and leaves one that is good and newer for the next start.

**Two more,** found by [the next review](../reviews/of-unread-records.md). The save still deleted a spare that could not yet be read. And it overwrote a good checkpoint that had stayed under the usual name since there was a spare already. Now, until the disk's damage is mended, a file whose read fails counts as newer, and a save first moves such a one to the spare name.

**Tests.** `TestADamagedCheckpointIsNotSetAsideOverAGoodOne`, `TestAnOlderCheckpointDoesNotReplaceOneThatCouldNotBeRead` and `TestAnOlderCheckpointDoesNotReplaceOneThatStillCannotBeRead`.

**Cost.** Until that save, each start finds the damage again. Each save tries to open one more file.
