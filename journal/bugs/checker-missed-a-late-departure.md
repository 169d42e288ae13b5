# The simulator's wait for a probation left out a departure that came just after the last fault

**How it showed.** Seed 194140141765 at 1a79498 broke L4: a home was no replica 30 s after the faults had stopped.

**Cause.** Its disk had been unable to write for 30 s, and the mean time of its syncs kept it "stuck" for 4.7 s after it had room again. In that time the shard replaced it. That was the shard's fourth departure, which earns 32 s, and it moved back 32.1 s after the node was no longer stuck, as the documents say.
The checker had counted the departures once, when it began to wait, and had found three.

**A changed checker.** It now counts them after the 5 s that a cluster has to recover, and a probation runs from its departure. A later departure still earns nothing, and the limit is still 30 s for a shard whose probation is short. The nodes are unchanged.

**Tests.** `TestADepartureJustAfterTheLastFaultEarnsItsProbation` failed in the checker before, and passes on twenty seeds. So does the seed, at its own commit with only the checker changed.

**Cost.** None.
