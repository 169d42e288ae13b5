# A registration never replaced an instance that kept updating

**Fixed.** An instance's updates wait for a registration that they have overtaken twice, as appends do for a deletion.

**How it showed.** An independent test of the fixes for late requests found it. The old instance updated itself every 20 ms. Its successor, 150 ms away, had not taken the name after 8 s.

**Cause.** Since [an update overtakes a registration](late-register-undoes-an-update.md), one in every round trip did so for ever.

**Cost.** The updater's writes to that shard wait for a round trip, and 2 s at most. Renewals don't.

**Test.** `TestAGatewaysFarCallerReplacesWhatIsBusy`.
