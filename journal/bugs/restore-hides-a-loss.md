# After a restore, a stream with a loss in its middle read as whole

**Found by** an independent test of the operator's tools.

**How it showed.** The old cluster said `DATA_LOSS` between two events, and the new one nothing.

**Cause.** Only saved cursors and groups heeded a backup's losses.

**Fix.** The restore has the new shard skip some offsets there, which count as an accepted loss. Replicas pass them by themselves, since they never had records (`Shard.Inherited`).

**Test.** `TestRestoreHidesNoGap` and `TestUnsureEventsAreGivenOnlyToThoseWhoAsk`, both of which had expected the whole stream.

**Cost.** A change of epoch for each loss. In another number of shards, streams that lost nothing may share a shard with the loss. A cursor or a group from before it is told twice.
