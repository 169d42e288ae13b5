# A restore knows nothing of writes that disks from before a finish have taken

**No fix.** Rank 402: Disks that were copied before `archive finish` take writes if they are started. Until they reach the bucket, a restore lacks those and reports no loss.

[An independent review](../reviews/of-what-no-system-can-do.md#a-later-verdict) agreed that nothing in reach of a restore can tell. [The guarantees](../../docs/guarantees.md#beyond-the-model) state it.

**The limit.** If disks that were copied before `tideline archive finish` are started, they take writes. Until they have uploaded a snapshot, a restore from the archive lacks those writes and records no loss. Don't start such disks beside a finished archive that you will restore.

**Found by** the author of [the final marker](../finishing-the-archive.md), as a doubt. The search `finish/limit/a-copy-that-has-uploaded-nothing` shows it in 15 steps.

**How it shows.** A cluster is finished. Every disk is then put back to an earlier copy, or a removed member's disk is recovered from. That cluster acknowledges writes, and is lost before any snapshot of its era reaches the bucket. The restore has every write of the finished history, and none of the later one. The time is short while the bucket works and some shard has archived before. Otherwise it lasts until the first upload is due, or the bucket is back.

**What was fixed.** The hole was wider than the doubt said: it stayed open for each shard until that shard had a snapshot. Now one snapshot of any shard closes it for all.

**Why it stays.** The bucket is the same, byte for byte, as if the copy had never started, and the copy's disks are the same as after any power cut. So only a rule for every whole restart can help.

| option | why not |
| --- | --- |
| After a whole restart, take no write until the bucket has an object of the new era | It would close the hole. But a power cut while the bucket is down would stop all appends, in clusters that never ran `finish`. |
| The same, with a time limit | It narrows the hole only where that is already short, and slows every cold start. |
| A restore never trusts a marker | Every planned move would end in a loss. |

**Test.** `TestACopyFromBeforeTheFinishCountsOnlyOnceItHasReachedTheBucket` asserts the stated behaviour, and that the hole closes once the bucket is back.
