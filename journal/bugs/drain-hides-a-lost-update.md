# An operator's drain can hide that a lease's update was lost

**Open.** Rank 163: A lease whose last update was lost is still renewed if, before its holder next renews, an operator drains it and a second loss follows. After a mistaken `vouch` the drain alone is enough. Restart the holder.

**Found by** an independent test of [the fix for lost updates](recovery-undoes-a-failed-check.md).

**Cause.** The drain raises the revision past the lost one, and the map has only the latest fork.

**What could be done.** Keep the revision of the holder's own last update apart from an operator's. That changes the stored registration, and has not been tried.

**Test.** `TestADrainAndASecondRecoveryHideNoLostUpdate` is expected to fail.
