# Deleted events stayed in a pack that had once had a bad block

**Found by** an independent test of storage.

**How it showed.** One bit flipped, repair mended it, and a stream of that block was deleted. After 90 s, four of its five payloads were still in the file.

**Cause.** The purger asked the readable part of the pack whether it had the stream.

**Fix.** A damaged pack is written again for any trim after its first record, once the damage is mended.

**Test.** `TestADeletionLeavesAPackThatHadABadBlock`.

**Cost.** One more write of each damaged pack.
