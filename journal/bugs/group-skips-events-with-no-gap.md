# A group skipped events with no gap

**Fixed.** Every gap makes a new notice, unless one has yet to be saved. Its offset is above the last notice's, so that their keys differ.

**How it showed.** An independent test of groups found it. One group read two namespaces with different retentions. After a gap in the shorter, three older events of the longer aged out with no delivery, gap or resync.

**Cause.** `noteGap` dropped a gap that ended at or below the last, as though events left only from the front of a shard. The simulator's check excused every removed event after a group's first gap.

**Cost.** More resyncs, and a notice's offset is approximate.

**Test.** `TestAGroupIsToldOfAGapThatLiesBeforeAnEarlierOne`. Check G1 now wants a notice pending for each skipped event, until a member has handled one that it took after the event had gone.
