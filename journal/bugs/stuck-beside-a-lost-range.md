# Beside a lost range, a conditional append held up its client's others, and ReadLast had no way on

**How it showed.** Before a loss was accepted, a conditional append to a new stream was retried until its deadline, and its client's later writes to the shard waited behind it.
After a loss was accepted, `ReadLast` failed for every stream with too few events since, new ones included, and gave no cursor.

**Cause.** The writer answered "try again" to a search that only an operator could make succeed. And a backward read failed at any loss, for which the client made no `GapError`.

**Fix.** The append is refused at once, as lost. A backward read that meets an accepted loss looks beyond it. If the stream has no event there, the loss is its horizon, and `start_may_be_trimmed` is set.
If it has, the answer would have a hole, so the read fails, now with a cursor to go on from. So does one that meets a loss which is not yet accepted.

**Tests.** `TestAConditionThatALossMayHideHoldsUpNoOtherAppend`, `TestABackwardReadEndsAtAnAcceptedLossUnlessItWouldHaveAHole` and `TestReadLastGoesOnAfterAnAcceptedLoss`.

**Cost.** Such a `ReadLast` searches the history before the loss, as a conditional append does.
