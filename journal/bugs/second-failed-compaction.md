# A second failed compaction set a sound Raft log aside before there was another

**How it showed.** Reads failed for a moment in two of Pebble's compactions in one boot. The next save set the log aside, and began an empty one. A power cut at any of the next 16 syncs, or a stop while that waited for room, left the node with no Raft log. Shared storage would do so under every node at once.

**Cause.** No number of failed reads proves that files are bad, and the log was given up before its items were written again. So it was when the scrub's cure could not open the log.

**Fix.** The items are first synced in a new database, `raft.next`, and only then is the old one set aside. If `raft` is missing, `raft.next` is the log, and it gets the usual name when it is next opened for writing.
A first version renamed it at once and opened it again. That stopped a node whose reads were still failing, which `TestALogFileThatCannotBeOpenedLeavesHeld` showed.

**A bug of the fix.** An independent review failed each file operation of a start in turn. When `raft.next` was the log, one error from looking for `raft` was taken to mean that it was there. The start then removed `raft.next` as a leftover, and began an empty log.
It is now removed only if `raft` was seen. An error counts as damage, which keeps the files (`TestErrorsAtTheStartCostNoRaftLogThatHasItsOtherName`).

**Tests.** `TestAPowerCutAfterASecondCompactionFailedCostsNoRaftItem` and `TestALackOfRoomAfterASecondCompactionFailedCostsNoRaftItem`.
`TestPebblesFatalErrorKeepsItsCause` is back. It fails a real sync of Pebble's, where it used to hand over Pebble's words, which [no longer decide anything](no-room-taken-for-damage.md).

**Cost.** A data directory can have a new name in it. An older binary would take one with only `raft.next` for a lost Raft log.
