# `backup --data` undid an acknowledged deletion

**Found by** an independent test of the operator's tools.

**How it showed.** From all three directories, `--unsure keep` gave a deleted stream joined to its successor, and `--unsure drop` gave neither.

**Cause.** All after the last checkpoint counted as unsure, however many disks held it.

**Fix.** What every replica of the open epoch holds is sure. Fewer directories took [another fix](lone-disk-undoes-a-recent-deletion.md).

**Test.** `TestWhatEveryReplicasDirectoryHoldsIsSure`.

**Cost.** None.
