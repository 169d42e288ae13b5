# After a mistaken `vouch`, writes that waited at a deposed writer get the offsets of lost ones

**Open.** Rank 105: After a `vouch` for an old disk, writes that were waiting at a deposed writer can get the offsets of lost writes, whose cursors then skip them. Never vouch for a disk that was restored.

**Found by** the story for [the missing leap](vouch-beside-a-deposed-writer-makes-no-leap.md), when it appended straight after the `vouch`.

**Cause.** The writer numbers writes until it is sealed or hears of the leap. The close keeps them, and the leap begins only after them.

**Tried.** Only by reasoning. The tail can't be dropped: if the word is true, the absent replica may have it too, and then it is committed.

**Test.** `TestAWriteThatWaitsAtADeposedWriterDuringAMistakenVouchGetsANewOffset` is expected to fail.
