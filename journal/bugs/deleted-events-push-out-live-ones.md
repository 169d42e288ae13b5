# Under `--max-bytes`, deleted events pushed out live ones

**Fixed** for deletions and trims that together remove an eighth of the limit. Smaller ones still wait their half hour, within the quarter that the limit may take anyway.

**Found by** reading, in an independent test of removal. A story then showed it.

**How it showed.** A runaway stream that took most of the limit was deleted. The next appends made the limit drop another stream's oldest events.

**Cause.** Removed events stay for 30 minutes, so that groups can still get them, and counted as history meanwhile.

**Fix.** Before a replica gives up any excess, it has its disk weigh the trims that wait. If they are large it ends their wait, and drops nothing until the disk has purged them (`history/purgefirst.go`). It holds back for no more than an eighth of the limit in growth, or 30 minutes.

**Rejected.** Leaving such events out of the count lets the log grow by half an hour's deletions, and fill the disk. Ending every wait would cost groups the events of each small deletion on any node that runs at its limit.

**Cost.** In that case a group that lags gets a resync in place of the deleted events sooner. A node at its limit spends up to a tenth of one goroutine on weighing, if streams are trimmed all the time.

**The first fix** waited only on the node that had ended the wait. An independent test lost live events after a restart, and with unequal limits. Now any purge that is due is waited for, also through the 30 s until every replica's next checkpoint, its log files are packed at once, and a node that has just started gives its shards 10 s to tell it of the trims.

**What remains.** A home that stays no replica, as a full one does, knows of no trim until it is being purged.

**Tests.** `TestDeletedEventsPushOutNoLiveOnes`, the same `AfterARestart`, and `TestUsageSaysPurgingUntilItsSizesLackTheTrimmedEvents`.
