# Leases ran down while nodes that kept pausing turned their renewals away

**How it showed.** An independent tester of the clients found it. Holders with a TTL of 3 s renewed by repeating a keyed registration. All nodes were paused for 21 s, and then either stuttered or were paused again every 1.5 s. Eleven of twelve leases were lost.

**Cause.** After a long freeze, a node [turns keyed writes away](keyed-call-waited-out-a-freeze.md) until it has run for 2 s. That was meant to fit in a lease's grace of 3 s, but further pauses stretch it.

**Fix.** Once that has lasted for over 2 s by the clock, the node holds expiry, as it does while it takes no token. It tells the others from the start, so they go on holding the leases that fell silent with it.
At first it told them only after those 2 s, when its absence had ended, and an independent tester of the fix lost six leases beside one such node (`TestALeaseDoesNotRunDownWhileItsForwarderTurnsKeyedWritesAway`).
Holding from the start of the thaw was tried first. It kept the dead 2 s longer after every long freeze, and `TestAnOutageLongerThanTheTTLEvictsNobody` failed.

**Cost.** Dead leases stay listed, flagged, until such a node has run for 2 s.

**Test.** `TestALeaseDoesNotRunDownWhileKeyedWritesAreTurnedAway` failed before. The tester's two cases now lose none.
