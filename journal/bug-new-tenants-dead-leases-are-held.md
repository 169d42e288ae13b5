# A new tenant's abandoned leases are held if its holders start together, or after a brief pause

**Open.**

**How it showed.** An independent review ran the model of five writers, with 1,000 holders of 10 s leases, of which 15 gave up in a second. If they started over 3 s, dead leases went at most 700 ms late. If they started within one second, some went 48 to 59 s late, on all of six seeds, and alike before [the rule was narrowed](bug-rack-in-a-tenants-first-seconds.md). If one writer paused for 400 ms, 10 to 25 s after the start, some went 17 to 39 s late, in all of twenty runs. No fault explains so long a hold.

**Cause.** By reading the code: holders that renew in step fall silent in waves, and [the verdict](bug-first-silence-taken-for-a-crowd.md) takes a wave for a rack. A lease that got a grace for a pause is taken to have had its verdict. Either is then held until the rate of silence has become usual.

**What was tried.** No fix. Each would let more leases expire that may be a rack's, and a live lease comes first.

**Tests.** `TestAbandonedLeasesGoOnTimeIfANewTenantsHoldersStartTogether` and `TestANewTenantsAbandonedLeasesGoSoonAfterABriefPause` are expected to fail.
