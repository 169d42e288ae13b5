# A clone of running machines deletes the original's objects

**No fix.** Rank 404: A clone of running machines deletes a stopped or paused original's archived events. Keep clones from the bucket.

[An independent review](../reviews/of-what-no-system-can-do.md) agreed: the clone has the input of the original after a pause. [The guarantees](../../docs/guarantees.md#the-fault-model) state it.

**The limit.** A clone of running machines, with their memory, may delete archived events that the original needs, if the original is stopped or can't reach the bucket for the 30 minutes that their packs stay in the trash. Restart its nodes before they can reach the bucket.

**Found by** an independent review of the docs and the journal.

**How it shows.** The clone goes on in the same era, and purges a pack that both name. Until one of them uploads, it sees just what the original would after a pause. Once both have uploaded, [their records tell them apart](clone-in-step-goes-unnoticed.md).

**Why it stays.** [No rule can tell the two cases apart](../other-histories-in-the-archive.md#what-no-rule-can-do).

**What narrows it.** [The trash](../archive-trash.md), out of which a running original takes what it needs.

**Tests.** `TestARunningOriginalTakesBackWhatItsCloneDeletes`, and `TestACloneSparesAPausedOriginalForTheTimeInTheTrash`.
