# A rebuild gave up the events of epochs that its map lacked, even if two disks still had them

**How it showed.** An independent tester of [a fix](two-lost-raft-logs.md) found it. The third voter was down while the others changed epochs, and those two then lost only their Raft logs. The loss was reported. After `accept-loss`, 9 to 15 of 24 acknowledged events were behind the gap, though both disks had every byte of them.

**Cause.** A rebuild ended each shard at the open epoch of the newest map that was left. Nothing looked for later epochs on the members' disks.

**Fix.** Every member must answer before a rebuild anyway. Each now also says what its disk holds from the map's open epochs on, and the rebuilt map carries that. The close that ends such an epoch on a guess adds the later ones (`shardmap/found.go`).
Their true ends went with the store, so each ends at the first record that is left of a later one. That is never too early, so an acknowledged event keeps its position. It may be too late, so all of them are [unsure](unsure-records-read-as-history.md). What no disk has is marked as lost, and the shard goes on far beyond the last.
Asking in the recovery was weighed on paper. A close from before the rebuild can reach the new store, and would have given the records up.
Nothing is asked until a node has seen the store lost. The model has one bad disk at a time, so it never gets here, and was not changed.

**Tests.** `TestARebuildKeepsTheEventsOfAnEpochThatItsMapLacks`, which was expected to fail, `TestAFoundEpochEndsAtTheFirstRecordOfALaterOne`, `TestWhatARebuildFindsIsNeitherListedNorWatched` and `TestARebuildKeepsEveryAcknowledgedEventThatADiskStillHas` (slow). The last passed 900 runs, and fails if later epochs are left out. With the tester's script, no event is missing in any of its three cases.
Two older stories demanded that nothing of a forgotten epoch be kept. `TestVotersThatHaveLostTheirRaftLogsDoNotGoOnFromAnOldMap` now demands the event from a read that asks, and not from an ordinary one. `TestARebuildAfterRandomFaultsHidesNoLoss` lets forgotten epochs be unsure, and no others that it didn't before.

**Cost.** The peer protocol is version 12, and the map has a new optional field. The events take `--include-unsure` to read, and a repeat of one is "unknown" where it was stored anew. A registration that began in those epochs is ended, even if a checkpoint has it.
A record that was found may be on one disk until repair has copied it. If that node stops meanwhile, the shard can wait for it. The disk of a node that the surviving map doesn't list is not asked.
