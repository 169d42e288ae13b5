# The audit wanted a resync from watchers before anything was lost

**How it showed.** We ran `audit run -loss` on a swamped machine. D8 said that 13 watchers had passed a loss in silence: nine before the disks were removed, and four that were behind, before the loss was accepted.

**Cause.** The checker was wrong. The survivor had been stopped with a hole of eight records that it had yet to repair, so that gap lay before records that survived. Watchers had been sent those records while two copies existed. D8 took any crossing for a breach, though it also forbids a resync at that time. The watcher that we followed got its resync once the loss was accepted.

**Fix.** Until the loss is accepted, D8 leaves the crossing of such a hole to P3, which wants every entry in it delivered. A shard's last gap is checked as before.

**Cost.** None.

**Test.** `TestAWatcherMayHaveReadThroughAHoleBeforeItsLossWasAccepted` failed before. The same record now passes D8.
