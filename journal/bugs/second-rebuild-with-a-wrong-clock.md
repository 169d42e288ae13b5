# A second rebuild from the same old map, when the command's clock and half the nodes' are wrong together, gives out lower offsets

**Fixed.** [Cursors name their history](../recovering-by-command.md), so one from a sibling gets a resync whatever the clock (`TestACursorFromASiblingHistoryGetsOneResyncWhateverTheClock`). A fencing token is a bare number, and no rule can put it above one that every disk has forgotten, so the operator can now give that as `--above` (`TestARecoveryGoesOnAboveOneThatItHasForgottenIfItIsToldOfIt`). Those two replace the test, which wanted an order between two runs that share nothing. What follows is from before.

**How it shows.** Two voters' disks are lost, and the epoch store is rebuilt. Later two are lost again, and the survivor is on a disk from before the first rebuild. If the clock of the machine that runs `accept-loss` is then behind the time of the first, offsets and incarnations go on below those given out since, or repeat them. Promise 62 says that none is reused.

**Cause.** The survivor has no trace of the first rebuild. Only the time of day keeps the second above it, and nothing checked that.

**What was mended.** Each node's status has its time of day. `AcceptLoss`, and so `accept-loss --yes`, refuses if most nodes that answer are over 30 s ahead of its own clock, or most are that far behind, since a first rebuild by a clock that is ahead does the same harm. So one wrong machine neither causes this nor holds up a recovery.
The tests are `TestAcceptLossChecksItsClockAgainstTheNodes`, which fails without the refusal, `TestNoLossIsAcceptedByAClockThatMostNodesContradict` and `TestStatusHasEachNodesTimeOfDay`. At first only the command checked, and [a review](../reviews/of-the-clock-check.md) moved that into the client.
The cost is a field in the status, one more status within the call's time limit (2 s if a node is silent, so that a limit of 2 s or less then accepts nothing), and an operator who may have to set a clock first.

**What remains.** The command's clock and those of half the nodes that answer are wrong together, or two rebuilds are within about a minute.

**Why nothing in the cluster can tell then.** The second rebuild has the disk that the first had, and an earlier time on every clock. The first could have been run at that time too, and must then have left room above itself. So no rule keeps offsets rising.

- The dates of the survivor's files are from before the first rebuild, so they contradict only a clock that is further back still.
- A random jump would make a repeat unlikely, but can't make the second the higher. Offsets that go back are the harm: a cursor skips the new events, and a fence takes an old holder for the newest. It was not built.

[A map that has the earlier rebuild](rebuild-reused-offsets.md) needs no clock.

**Test.** `TestARebuildGoesOnAboveOneThatItHasForgottenThoughItsClockIsBehind` is expected to fail.
