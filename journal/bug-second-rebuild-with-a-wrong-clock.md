# A second rebuild from the same old map, by a clock that is behind, gives out lower offsets

**Open.**

**How it shows.** Two voters' disks are lost, and the epoch store is rebuilt. Later two are lost again, and the survivor is on a disk from before the first rebuild. If the clock of the machine that runs `accept-loss` is then behind the time of the first, offsets and incarnations go on below those given out since, or repeat them. Promise 62 says that none is reused.

**Cause.** The survivor has no trace of the first rebuild. Only the time of day keeps the second above it.

**Why no fix keeps them rising.** The second rebuild has the disk that the first had, and an earlier time. The first could have been run at that time too, and must then have left room above itself. So nothing tells a rebuild which of the two it is, and the cluster has no other memory.
A random jump would make a repeat unlikely. But the second would then be the lower in half of all cases, even by a right clock.

**What was tried.** [A map that has the earlier rebuild](bug-rebuild-reused-offsets.md) needs no clock.

**Test.** `TestARebuildGoesOnAboveOneThatItHasForgottenThoughItsClockIsBehind` is expected to fail.
