# A second loss of every checkpoint gave up events that the first one kept

**How it showed.** An independent test of [the fix for the first time](lost-checkpoints-lose-records-before-a-purge.md) found it on real nodes. After any accepted loss, a loss of every checkpoint reported the events from before it as gone, though three logs had them.

**Cause.** No epoch was recalled from before a loss, since disks may have another history's records there. The first remake leaves such a loss.

**Fix.** A recall goes across a loss, whose offsets nobody reads (`shardmap/recall.go`). Outside it, another history can have records only where this one's are unsure. So it stops where the disks have two epochs at an unsure offset.

Reading showed one more mistake. If a recall had stopped inside an epoch, the next overlooked that epoch's earlier records, and could take a stranded tail in their place. It now stops there too.

**Cost.** None. If nothing was purged since the first remake, the second needs no operator.

**Tests.** `TestEventsFromBeforeAPurgeOutlastEveryCheckpointTwice`, `TestNoEpochIsRecalledWhereTwoHistoriesHaveUnsureRecords` and `TestASecondRecallTakesNoTailForWhatTheFirstLeftOut`.
