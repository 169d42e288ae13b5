# An operator's drain hid that a lease's update was lost

**Found by** an independent test of [the fix for lost updates](recovery-undoes-a-failed-check.md).

**How it showed.** A lease whose last update was lost was still renewed, with its old endpoint, if an operator drained it and a second loss followed before the holder next renewed. After a mistaken `vouch` the drain alone was enough.

**Cause.** The drain raised the revision past the lost one, and the map has only the latest fork, and none for a leap.

**Fix.** A drain's record keeps the revision of the holder's own last update, and a renewal is compared with that. An older writer leaves the field out, so the fork is still asked.

**Test.** `TestADrainAndASecondRecoveryHideNoLostUpdate` and `TestADrainEndsNoLeaseWhoseLostUpdateTheStateHasApplied`.

**Cost.** A few bytes in a registration after a drain.
