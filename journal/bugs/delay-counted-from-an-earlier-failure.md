# A change of epoch cut a retry's delay short

**Found by** the simulator's check G6, before any release had delays, once it no longer excused a change of epoch.

**Cause.** Each replica notes when a stream's count of failures last changed, and a new writer counts the pause from then. If one event had failed once, and the next had too by the following save, the count was the same. The second then kept the time of the first.

**Fix.** The time is kept only for the same event.

**Test.** `TestAFailureKeepsItsTimeOnlyWhileItIsOfTheSameEvent` failed before the fix, as did four of the first 800 seeds.

**A second way.** A member remembers one failure for each stream, to report it again if a change of epoch has lost it. A parked event of that stream that was retried in between erased it, so the failure went uncounted. It is now kept. One seed of 300 showed this under G6, and it has no story of its own.

**A third way.** A member recapped a failure to a new writer whose feed had yet to reach that event. The writer dropped it, and gave the stream to a newcomer with no failure counted. Such a recap now waits for the feed, as those of handled events do. Seed 3325 showed it, and passes now. It has no story of its own.

**A fourth way.** If two failures were lost with a writer, their recap counted as one. It now sets the count. Seed 634 showed it.
