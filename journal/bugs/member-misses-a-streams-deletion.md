# A member got a stream's next event before any word of its expired deletion

**Fixed.** Below a namespace's floor, a resync covers a stub only if the floor had passed it by then. A trim no longer excuses one there.

**Found by** the simulator, seed 945024982, which fails alike at 242724a3.

**How it showed.** A group was behind, with a full window. A member was given a stream's event at offset 1,386, with neither the deletion at 1,365 nor a notice since that had gone. None would have followed. A slow watch of a prefix or a shard missed a deletion in the same way.

**Cause.** The group's feed had a resync at 712, when the deleted events were purged and the floor was at 74. That covered everything below the stream's trim, which is at 1,366, just past the deletion. But the deletion was still there, since only a floor removes one. A quota then moved the floor to 1,368, and the feed took the deletion's stub for one that it had told of.

**Other ways.** To treat only a deletion's own stub so is not enough. Below the floor a stream keeps only its last stub, which may be that of a later, trimmed event.

**Cost.** A watch or a group that is still behind when the floor passes trimmed events is told once more, though no deletion may be among them.

**Test.** `TestAMemberHearsOfADeletionBeforeTheStreamsNextEvent` and `TestAResyncDoesNotCoverADeletionThatExpiresLater`, each with and without a later trim, and mutant R7.
