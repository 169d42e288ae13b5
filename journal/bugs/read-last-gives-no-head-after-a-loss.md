# `ReadLast` gives no head for an expired stream after a loss

**Closed, and not fixed.** [An independent review](../reviews/of-what-no-system-can-do.md) agreed: the error is true, and any head would be a guess. [The guarantees](../../docs/guarantees.md#beyond-the-model) state it.

**The limit.** After an accepted loss, `ReadLast` of a stream whose events had all expired before it fails with `DATA_LOSS`, and gives no head, even if the stream lost nothing. That lasts until retention passes the loss. Trim the stream to the error's cursor, and it gives the head again.

**Found by** an independent check of promise 119.

**Cause.** The stream's last event may be among the lost records.

**Why it stays.** No right answer can be known. Take two clusters that differ only in whether one lost record was an event of this stream. Their heads differ, and all that is left of them is the same: a stream's name is only in its own records, in their stubs and in the directories of their packs, which go with them. No checkpoint has heads. To give the head that is left was tried, and is [a wrong answer](read-last-takes-an-expired-stream-for-new.md) in the second cluster. To keep every head in the state would not help either, since `recover` loses the end of the state with the end of the log.

**Test.** `TestAnExpiredStreamGivesItsHeadAfterALossOnlyOnceItIsTrimmed`.
