# A search for a rare name read the disk once for each retained epoch of its shard.

**How it showed.** A stream's first conditional append, or a read of a rare stream, was slower the more often its shard had changed epoch within the retention. A noisy day can leave 3,400 epochs in a shard. The answer was right.
After an accepted loss, a backward read's search of what lies before the loss ended only with its session, which a gateway's callers share.

**Cause.** A query of a disk or of a peer is about one epoch, because only the shard's index knows where each ended. So the filters of [groups of files](searches-of-a-long-history.md) saved nothing across epochs.

**Fix.**
- Once a step has found nothing, the next also names up to 256 stretches: the epochs and ranges that the following steps would ask about. The disk, here or at a peer, skims them in one job, asks each group's filter once, and counts those at the front that it holds wholly and that have no match. The ranges are the reader's, so records beyond a closed end are never looked at. A match, a hole or damage stops the skim, and is left to an ordinary step.
- The search before a loss pauses after 2 s, and its read is told to retry. It goes on from there if that read, or another for the name, comes.

**Tests.** `TestASearchPassesOverEpochsThatLackItsName`, `TestASearchFindsWhatLiesBeyondTheEpochsThatItPassesOver`, `TestAPeerPassesOverEpochsForANodeThatLacksThem`, `TestASearchBeforeALossGoesOnOnlyIfItsReadIsSentAgain` and `TestASkimPassesOnlyWhatIsHeldAndLacksTheName`. `disktest` checks random skims of both disks.
The three earlier stories of long searches used 20 epochs to make a search long. Their disks now stop each skim after one epoch, so that it still is. Their assertions are the same.

**Cost.** A disk has a new method, and a fetch and its answer each have a new field. An older peer ignores it, and is searched an epoch at a time. Files that are in no group yet are still asked once for each epoch that they have. A shard remembers up to 256 paused searches.
