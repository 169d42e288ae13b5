# Fencing tokens go back in a second recovery if the clocks are wrong together

**Open.** Rank 174: A second `recover` from a disk that knows nothing of the first gives out lower fencing tokens, if the clocks of the command and of half the nodes are behind the time of the first. Give `--above`.

**How it shows.** A review of the recovery found it. With every clock an hour behind, the second history's offsets begin about 15 billion below the first's.

**Cause.** Only the time of day orders two recoveries from the same map.

**What could be done.** [Nothing in the cluster can tell](second-rebuild-with-a-wrong-clock.md). `recover` could insist on `--above`, which the operator may not know.

**Test.** `TestASecondRecoveryGoesOnAboveTheFirstThoughEveryClockIsBehind` is expected to fail.
