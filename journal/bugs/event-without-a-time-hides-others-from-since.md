# One event without a time hid a shard's earlier events from `since`

**Fixed.** The search reads past such events, to the next that has a time.

**How it showed.** An independent test of the core copied one event with the zero time. A read and a watch with `since=1h` then got none of another stream's 20 events.

**Cause.** The search took an event without a time for too early, along with all before it.

**What was tried.** We first had the writer give it the shard's last time. That did nothing for events that are stored already, and a restore then gave times to events that had none, which `TestARestoreIntoFewerShardsKeepsEveryTime` showed.

**Cost.** A search whose time is near or before the first event that has one reads through the older events that have none. After an upgrade from b18acb5 with much history, that can take a call past its deadline. The search comes from the end of the log, so later times don't pay for it, and nor does `oldest`.

**Tests.** `TestAnEventWithoutATimeHidesNoEarlierOneFromSince` and `TestASearchByTimeAgreesWithAWholeRead`.
