# An empty spare cluster refused a restore

**Found by** an independent test of the operator's tools.

**How it showed.** A cluster that never had a write was restarted. One retention later it refused a restore, since it "already has a history".

**Cause.** The horizon had passed the leap, and the restore took any horizon above 0 for removed events.

**Fix.** It looks for streams' heads below the floors (`findEvents` in `backup/target.go`).

**Tried.** Keeping the horizon below a leap that no record follows also worked, but an idle shard's leaps then never leave the map.

**Cost.** A cluster whose events all expired over 30 days ago, and that has no other data, now counts as empty.

**Test.** `TestARestoreTellsAnExpiredLeapFromExpiredEvents`.
