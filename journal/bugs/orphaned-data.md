# Data that was set aside after a lost identity took the room for its own repair.

**How it showed.** Both identity files were damaged on a disk that was half full. The node set its data aside, joined as a new member, and waited for ever for room to copy the same records again. Status advised a shorter retention, and didn't mention the old data.

**Cause.** Only the identity said which cluster the data was from, so it could be neither used nor safely deleted.

**Fix.** An empty file, `cluster-ID`, now says so too, and is set aside with the data. When the node joins that cluster again it moves its log files back, like a disk that was replaced and has returned. Data of another cluster, or of an unknown one, stays aside. Status names it once the disk is short of room, and failures.md says when it may go.

**Tests.** `TestADiskThatRejoinsItsClusterTakesItsLogBack`, `TestTheNextStartTakesBackWhatThereWasNoRoomFor` and `TestAnotherClustersLogStaysAsideAndIsNamedOnceRoomIsShort`.

An independent review cut the power at every write on the way. Where that left a file under both names, it was counted twice, also towards `--max-bytes`. Now one that the log has is not taken again (`TestAFileThatIsTakenBackTwiceCountsOnce`).

**Cost.** One more file in a data directory, which earlier releases ignore. Such a node takes as long to join as to restart. Its old checkpoints and Raft log stay aside.
