# A takeover of an epoch that had a plan listed a dead lease without a warning

**Fixed.** A close now gives the planned epoch its own reason. The plan still fixes the replicas.

**How it showed.** Seed 403851112096 failed L1 at 924e6be2: a lease with a TTL of 1 s was listed without a warning after 3.4 s of silence. No release had the bug.

**Cause.** A stopping writer had a plan in the map, and was taken over before it handed over. The new epoch kept the plan's reason, "writer stopping".
So its writer expected the old one's timers, and withheld `new_writer` for 300 ms. The old writer had been warning, but an older message without the warning had arrived last.

**Test.** `TestATakeoverOfAPlannedEpochWarnsOfLeasesThatMayBeLate` failed before the fix. With it, that seed reaches the same takeover and passes.
`TestAnyCloseOpensThePlannedEpoch` wanted the plan's reason, and now wants the close's. It still compares the whole segment.

**Not tried.** A follower takes its writer's words in the order of their arrival (`node/doubt.go`). So a late one might hide a warning for up to 300 ms after a real handover too, if the timers are also late.
