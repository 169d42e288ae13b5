# A stale read since a time found no event in a stream that always had one

**Found by** an independent test of trims and retention.

**How it showed.** An owner appended a snapshot and trimmed the one before. A read with `since` and a staleness got no event, and no more to come, in 5 of 54 tries.

**Cause.** The search was linearizable, and passed the trimmed snapshot. The page then came from a follower that had neither the trim nor the new snapshot.

**Fix.** The first page after a search is linearizable too. The gateway reads through the same client.

**Cost.** One more round trip of the writer's. The search needed that node anyway.

**Test.** `TestAStaleReadSinceATimeIsAsFreshAsItsSearch`.
