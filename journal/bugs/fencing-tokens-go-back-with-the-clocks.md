# Fencing tokens go back in a second recovery if the clocks are wrong together

**No fix.** Rank 410: Fencing tokens go back in a second recovery, or a second start from snapshots, if most clocks are behind. Give `--above`.

[An independent review](../reviews/of-what-no-system-can-do.md) agreed: nothing in reach knows the first recovery's tokens. [The guarantees](../../docs/guarantees.md#beyond-the-model) state it.

**The limit.** A second `recover` from a disk that knows nothing of the first gives out lower fencing tokens, if the clocks of the command and of half the nodes are behind the time of the first, and no archive has the first one's events. So does a second start on the same snapshots of all disks. Give `--above` to `recover`, or restore a backup with it.

**How it shows.** A review of the recovery found it. With every clock an hour behind, the second history's offsets begin about 15 billion below the first's.

**Cause.** Only the time of day orders two recoveries from the same map.

**Narrowed.** With an archive, `recover` first lists every shard's objects, of any era, and goes on above the highest offset in their names (`TestASecondRecoveryGoesOnAboveWhatTheArchiveHasOfTheFirst`). If the bucket fails, or takes over 3 s, it goes on with what it has and logs that, since a cluster without a quorum must not also wait for its bucket.

**What could be done.** [Nothing in the cluster can tell](second-rebuild-with-a-wrong-clock.md). `recover` could insist on `--above`, which the operator may not know.

**Test.** `TestOnlyTheClockOrTheOperatorPutsASecondRecoveryAboveTheFirst`.
