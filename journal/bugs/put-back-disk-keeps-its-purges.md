# A disk that is put back keeps the purges of a history that was given up

**Open.** Rank 160: If a disk is put back after `recover`, events that it had removed by a trim, a deletion or a retention that the recovery lost are not copied to it again. Status is clean, but reads, listings and backups have them only at the survivor, and they are gone with its disk. Repeat the removal, or start such nodes empty if the survivor lacks nothing.

**Found by** an independent test of recovery, together with [a hang](read-hangs-at-a-lost-trims-purge.md) that is fixed. A read at such a disk now says that history begins after those events.

**Cause.** A purged event's offset stays in `Held`, so repair finds no gap.

**Why it is open.** Three fixes were weighed against the code, and none was built.

- To count such stubs as missing makes each a loss if no node has the event, which is the very case in which a disk is put back. A trimmed stream among others would need an accepted loss for each event.
- To take the stub for proof of the trim, and repeat that, lets a history that was given up delete events of the one that was chosen. That breaks rule 25.
- To copy an event over its stub wherever a peer has one is right, and is a new kind of repair. Nothing records which packs have such stubs, and a copied pack brings them along, so each home must search all that it has from before the recovery. A fetch must go on past a peer that answers with a stub. And the packer drops a copied record whose offset a pack already holds.

**Test.** `TestRepairBringsBackEventsThatALostTrimHadPurged` is expected to fail.
