# If all disks were put back from snapshots, positions and fencing tokens were given again, and cursors skipped events

**Found by** the author of [the fix for copied directories](copied-directories-reuse-positions.md). A review showed it on real nodes, in 3 of 3 runs.

**Cause.** Every byte is as it would be after a power cut on the day of the snapshot. Two empty files recognized a directory that was copied file by file, but no snapshot, and they took `chown -R` for a copy.

**Fix.** Every disk without a proof counts as one that may be old, so [a shard leaps](../leaping-after-a-doubtful-end.md) whenever its end rests on such disks. The two files and their code are gone. The writes after the snapshot stay lost, but no position or token comes twice, and a cursor from among them gets a resync or an error.

**What made it safe to do.** Nobody watches a cold start, so the leap goes by [most members' clocks](two-wrong-clocks-revoke-tokens.md) and [the stored lead](second-leap-ahead-of-the-clock-lands-lower.md), and none lands beyond 2^53.

**Test.** `TestSnapshotsOfAllDisksGiveNoPositionTwice`, the stories of `cold_start_test.go`, `TestDirectoriesThatArePutBackFromCopiesGiveNoPositionTwice`, which no mark now helps, on real nodes, and the search `leaps/flaw/a-cold-start-goes-on`. The review's script removed the two files from its copies, and fails when there are none. With `rm -f` in place of `rm`, and `force` on the registration that its control repeats, it passes.

**Cost.** After a cold start, offsets and fencing tokens have 15 digits, and a cursor of 256 shards is about twice as long.

**What remains.** If the clocks at the second start are behind those of a start that the snapshot has forgotten, [its tokens are lower](fencing-tokens-go-back-with-the-clocks.md).
