# A quota that trims stays over its limit after faults

**Open.** Rank 330: After restarts and changes of writer, a namespace that trims can stay over its quota, with a clean status. Nothing is lost. Only the simulator has shown that. Leave room on the disks.

**Found by** the simulator, seed 3502: 3,225 bytes stayed under a quota of 2,000. The seed passed at b9fe15ed, which already had [both](quota-trims-by-a-sum-that-changes.md) [changes](quota-trim-stops-half-way.md) to the rounds. Later commits changed its timing.

**Cause.** Not traced. The leader held no round for that quota in the run's last 34 s, so the writers' estimates probably added up to less than the namespace had. Those two changes are not ruled out. No fix has been tried.

**Test.** `TestAQuotaTrimsOnceTheFaultsAreOver` is expected to fail. `make sim` still plays the seed, and excuses it only for that reason.
