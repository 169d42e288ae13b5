# A review of the rewriting of trimmed log files

An independent review tried to break [the fix that rewrites them](../bugs/limit-leaves-too-little.md).

**Attacks.** The real Store ran random appends, overlaps, backfills and trims, beside readers, the scrub and the grouper. It met power cuts in the middle of rewrites, and went on from some of those, besides a lack of room and failed reads. A quarter of the runs were on a real disk. With the fixes below, 160 runs made 12,425 rewrites and 5,109 power cuts, and 16 more ran under the race detector.
Four real nodes, one with a limit of 4 MiB and the others of 160, took 16 to 45 MiB/s while one or all were killed every 4 s. Five nodes with 2 MiB each were checked from outside through kills and power cuts, before the fixes.

**Found and fixed.**
- [Rewriting fell behind the appends](../bugs/rewriting-fell-behind.md), so the log had no bound.
- [A file that could not be read went with another shard's records](../bugs/damaged-file-went-with-another-shard.md). That was older than the fix.

**What held.** No rewrite lost a record, served wrong bytes, left damage or hung, and rewriting ended once the appends had. Only the janitor holds more than one file's lock. A backfilled file may be merged with its neighbour in age, which affects only what is given up first.
In three runs with the horizons recorded and the small node a home of the busy shard, the quiet shard that it doesn't keep lost nothing. In an earlier one it lost a third. The small node then had none of the busy shard's new records for some seconds, in which the others' own limits may have filled. That is unproven.

**Left.** A stand-in's files that are rewritten without released records are not merged, so one node had 50 files, where 17 are usual.

**Changed tests.** `TestAQuietShardDoesNotKeepTheLogOverItsLimit` is as strict: it now takes the janitor's whole part, and fails without the rewriting. `TestTheLimitLeavesMostOfItselfThoughAnotherNodeTrims` only lost its mark. Three tests follow `rewrite`'s new signature.
`TestAQuietShardsRecordsAreGatheredThroughAnyPowerCut` checked ten records, and now checks all. It fails if an old file's removal is synced first.
