# A quota that trims stayed over its limit after faults

**Found by** the simulator, seed 3502 at 5a5ee95c: 3,225 bytes stayed under a quota of 2,000, with a clean status.

**Wrong guess.** We suspected the two latest changes to the rounds. The leader had held no round at all: the writer reported 1,959 bytes.

**Cause.** The new writer had measured the namespace from the archive's index, which has only the range and the sum of each stream's events in a pack. The stream had been trimmed in the middle of a pack, and the estimate took its bytes to lie evenly over the range. More of them lay after the trim. An estimate that is too high starts an exact count, which corrects it, but nothing corrects one that is too low. With the large events before the trim, the same guess made a quota that refuses say "full" at a third. Disks already read such events.

**Fix.** The archive reads what a stream's own trim has left of a pack. A namespace's floor divides all its streams at once, so reading those would download a pack of each shard after every deletion. There a namespace that trims counts a divided sum in full, and so errs towards the exact count.

**Left.** A quota that refuses still takes the one pack that its retention divides to be even, until retention has passed that pack.

**Tests.** `TestAQuotaTrimsThoughATrimDividesAStreamInTheArchive`, `TestAQuotaGoesOnTrimmingAfterItsFloorHasDividedAPack` and `TestAQuotaRefusesNothingForTrimmedEventsInTheArchive` fail without the fix. Seed 3502 passed with no other change to the protocol, and `make sim` excuses no seed.
