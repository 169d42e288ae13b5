# A writer went on naming records that an operator had given up

**How it showed.** Every copy of an event was damaged, the shard's state survived, and the loss was accepted.
A repeat with the event's idempotency key was then acknowledged at the position that was gone, and so was a producer's resend.
And an `if_last` that named the last event that could be read was refused until the epoch changed.

**Cause.** The key table, the table of producers and the cached heads of streams all outlive the records, and none was compared with the map's losses.

**Fix.** A key whose events have all been given up is new again, so the repeat is stored, as the documents said. The key table then finds the newer entry.
Any other remembered outcome with an event in a loss is answered as lost, which a client reports as "unknown". A cached head that is in a loss is looked up again.

**Tests.** `TestTheRepeatOfAWriteThatWasGivenUpIsStoredAnew`, `TestAResentWriteThatWasGivenUpIsNotAcknowledged` and `TestAConditionAgreesWithAReadAfterALoss`.

**Cost.** Each answer to a write looks at the shard's list of losses, which is nearly always empty.
