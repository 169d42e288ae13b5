# An upgrade that nobody finished stayed unsafe for good

**Found by** an independent reading of the journal's open ends.

**How it showed.** Several fixes need formats that 0.4.0 can't read, and so waited for `upgrade finish`. Until then [a producer's appends could be acknowledged and not stored](producer-name-used-again.md), [a quota dropped events that fit](../removals-and-a-quotas-trim.md), [two histories could leap to one epoch](two-histories-leap-to-one-epoch.md), and [offsets could repeat](mistaken-vouch-keeps-a-restarted-writers-tail.md). Only a line of advice in the status asked for the command.

**Cause.** The way back stayed open by default, and without a limit.

**Fix.** The cluster raises its version by itself once every member has had the newer release for 10 minutes (`SweepUpgrade` in `admin/upgrade.go`). A member that restarts begins that time again, and one that is absent stops it. The first version went on counting, and an independent test had it close the way back 5 s after a crashed node's return. `--hold-upgrade` on any node keeps the way back until `upgrade finish`.

**Not chosen.** Refusing producers and trimming quotas at the old version would stop programs that ran on 0.4.0. Finishing at once would leave no time to go back from a release that fails under the whole load.

**Cost.** An operator who wants the way back for longer must now say so. Those bugs can still show during the upgrade and its 10 minutes, as they could under 0.4.0, and what was written then keeps its format.

**Tests.** `TestAnUpgradeThatNobodyFinishesFinishesByItself` and `TestAnOperatorCanHoldAnUpgrade`.
