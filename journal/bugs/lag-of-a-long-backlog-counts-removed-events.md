# The lag of a long backlog counts removed events

**Open.** Rank 169: If retention removes part of a stream's backlog and leaves over 64 KiB, a group's lag counts the removed events until it nears the end of that backlog. The group does count a gap.

**How it shows.** The fix of [the lag](groups-give-wrong-answers.md) left it. With 20 events of 10 KiB left of 30, the lag is 30.

**Cause.** Events have no number within their stream, so only reading counts them, and the writer reads one page. Reading the whole backlog at each step of retention would load a node most when its groups are furthest behind.

**Test.** `TestTheLagOfALongBacklogLeavesOutWhatRetentionHasRemoved` is expected to fail.
