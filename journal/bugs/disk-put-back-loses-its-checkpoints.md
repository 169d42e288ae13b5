# A disk that was put back without its identity gave back its log, but not its checkpoints

**Found by** an independent test of the operator's tools.

**How it showed.** A shard's three disks were replaced, and one came back without its identity files. Status said that every copy was gone. After `accept-loss`, 8 of 100 values and 12 of 100 events were missing.

**Cause.** The node took back only the log and the packs that it had set aside. State that is older than the retention is only in checkpoints.

**Fix.** Once it is a member, the node reads each checkpoint that is aside, and saves it if it is newer than its own and of the map's history (`shardlog/reclaim.go`). Until then it tells nobody that it has none.

To take back every newer one would have been wrong. The disk may come from a mistaken recovery, whose offsets are far higher: the node would then never save another, and would report those offsets as committed.

**Test.** `TestADiskWithoutItsIdentityGivesBackTheLastCheckpoint`, `TestOnlyACheckpointOfTheShardsOwnHistoryIsTakenBack` and `TestADiskOffersItsOldCheckpointsOnlyToItsOwnCluster`. The tester's script now needs `confirm-recovery --yes` after `accept-loss`, since [values are refused until then](../doubt-after-a-loss.md). With that step it finds all 100.

**Cost.** Each start reads those files, until an operator deletes them.

**An independent check of the adapted script** finds it as strict. It adds that one command, and its verdict is unchanged. On a2e46cfa it still shows the bug, with 82 values and 88 events. Here it finds 100 of each, and its control passes on both.
