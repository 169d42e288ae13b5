# A resumed member repeated acknowledged events, and an old receipt skipped some

**Fixed.** An independent check of clients' records had an HTTP member handle one event and fail the next. Its node crashed, and it resumed with "of each stream the last" batch, as the .proto says. The first event came again, in 6 of 6 runs. The packages escaped by naming other batches.

A lead of the test of groups proved true as well: a receipt from before a reset made the new generation skip that stream's events.

**Cause.** A receipt had only its own batch's offsets, and named no member.

**Fix.** It also has what its member had handled of the stream before, parked events included, and a hash of the group and the incarnation. Another member's is ignored among the acknowledged ones, and ends the member among those in hand. A caller can add the failure that it reported, so that a resumption keeps its count and its delay. The simulator's members now follow the .proto to the letter.

**Not taken.** To infer that all before a batch is done covers no parked event. And the saved backlog may begin a little before that batch, so a leave could wait for a commit that nothing asks for.

**Cost.** About 35 bytes a batch, and up to 256 offsets while parked events are retried. A receipt from a node of 0.5.0 works as it did.

**Tests.** `TestAResumedMemberRepeatsNoEventBeforeOneThatFailed`, `TestAResumedMemberRepeatsNoParkedEventBeforeItsLast`, `TestAResumedMemberKeepsTheDelayThatItAskedFor` and `TestAReceiptFromBeforeAResetSkipsNothing`.
