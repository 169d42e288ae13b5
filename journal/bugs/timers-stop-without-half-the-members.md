# No timer fired while half of the members were absent

**Found by** two independent tests, of a workflow engine in daily use and of other systems' bug reports.

**How it showed.** With a standby region down, drained nodes switched off, or two nodes of four dead, the others restarted. Appends worked, no timer fired, and status gave no reason.

**Cause.** A timer waited for the clocks of a majority of all members, and a restart forgets the absent ones'.

**Fix.** Once a node has heard another clock, and then no further one for 3 s, it goes by most of those that it has (`wallclock/readings.go`). Of two, that is the earlier. So few clocks still revoke no token and note no lead. Status says when timers wait for clocks.

**Cost.** In that state, timers are 3 s late after a restart. If most of the clocks that a node has heard are ahead together, a timer is early by the true time, though most members' are right. Nothing can tell that, and [promise 164 says so](../amended-promises.md).

**Tests.** `TestTimersFireAfterRestartsWhileHalfOfTheMembersAreAbsent`, `TestStatusSaysThatTimersWaitForClocksThatAreBehind`, `TestTheClocksOfAFewRevokeNoToken`.
