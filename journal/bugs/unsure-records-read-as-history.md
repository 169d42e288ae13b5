# After a rebuild, reads, look-ups and backups passed off a deposed writer's records as history

**How it showed.** A deposed writer numbered two events. One was never acknowledged, and the other was acknowledged by the next epoch at another position.
After a rebuild from that writer, a read returned both like any other, and reported the loss only after them. A look-up listed an instance as an update from that tail had left it.

**Cause.** Only watches, repeats, conditions and new registrations heeded the map's [unsure](unsure-tail-after-a-rebuild.md) ranges.

**Fix.** Every read counts them as part of the loss that follows, so it fails before the first, with the cursor after the loss (`node/read.go`). A caller that knows nothing of the matter can't be misled.
They may have been acknowledged, so they are not given up: a read that asks gets them, each with a mark. So does a backup. A new cluster can't mark them, so a restore refuses until the operator says to keep or drop them.
An unsure update ends its registration. An unsure saved cursor is kept, since its consumer did get that far, and an unsure removal ends a lease as the loss itself may.

**Tests.** `TestAReadMeetsALossInPlaceOfUnsureRecords`, `TestALookUpListsNoUnsureUpdate` and `TestABackwardReadDoesNotTakeAStreamOfUnsureEventsForANewOne`.
`TestUnsureEventsAreGivenOnlyToThoseWhoAsk` (slow) has the commands, HTTP and backups. Three older stories that expect unsure records now ask for them. The others' `surviving` is an ordinary read, and demands that none is unsure.
That let `TestARebuildAfterRandomFaultsHidesNoLoss` and `TestARebuildKeepsWhatAForgottenCloseDroppedAndTellsItsReaders` pass however much was marked. They now also demand that an ordinary read gets what a running survivor had applied and holds. Both fail if the mark begins at offset 0, at the epoch's start, or one record too early.

**Cost.** Acknowledged events that are unsure, up to 30 s of them if every survivor restarted, take a flag to read, and `ReadLast` doesn't give them. A scan, a read, an entry and an event have a new field.
