# A claim on a copy deletes events that a stopped original needs

**No fix.** Rank 403: `archive claim` on a copy deletes archived events that a stopped original needs, after their time in the trash.

[An independent review](../reviews/of-what-no-system-can-do.md) agreed: the copy has the input of the original after a power cut, and an operator has told it that it is the original. [The guarantees](../../docs/guarantees.md#the-fault-model) state it.

**The limit.** After `archive claim` on a copy of a stopped cluster, the events that the copy removes or lets expire leave the original's archive too, unless the copy is stopped within the 30 minutes that their packs stay in the trash. Never claim the archive in a drill.

**Found by** an independent review of the docs and the journal.

**How it shows.** The original has written nothing to the bucket since it was copied, so the copy sees just what the original would after a power cut.

**Why it stays.** [No rule can tell the two cases apart](../other-histories-in-the-archive.md#what-no-rule-can-do).

**What narrows it.** [The trash](../archive-trash.md).

**Tests.** `TestWhatAClaimedCopyDeletesIsUndoneIfItIsStoppedInTime`, and `TestAClaimOnACopySparesAStoppedOriginalForTheTimeInTheTrash`.
