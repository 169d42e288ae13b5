# A restore of an archive that was far behind told no reader

**Found by** an independent review of [the fix that says where an archive ends](restore-is-silent-about-an-archives-backlog.md).

**How it showed.** A cluster was lost with acknowledged events that it had not uploaded. After `restore --from-archive`, a reader met no loss, and a conditional append passed on a head that was out of date.

**Cause.** The restore took the end of the archive for the end of the shard. A bucket has no trace of what never reached it.

**Tried.** A refusal, which rejected the sound archives of slow buckets too. This entry then said that no fix was possible. That was a wrong guess: it asked how to detect the missing writes, and a review pointed out that they can be assumed.

**Fix.** Every shard of a restore ends in a recorded loss, also in a file that `backup --from-archive` saves. Only a [final marker](../finishing-the-archive.md) spares it.

**Cost.** After a disaster every reader meets a loss, even in a shard that lacks nothing. So it does with an archive of an earlier release. A script that wants a restored stream to read to its end must run `archive finish` first.

**Tests.** `TestAHalfUploadedBacklogCountsAsALoss` had wanted a refusal, and now wants the loss. `TestAnArchiveEndsInALossOnceWritesHaveResumed` shows it on real nodes. Every seed's salvage checks that a shard which ends in no loss has all committed events. `TestALostClusterIsRestoredFromItsArchive` finishes its archive, and the test of released archives wants the loss after all their events. An independent check that reads a restored archive to its end was adapted likewise: it wants the same events, and then the loss.
