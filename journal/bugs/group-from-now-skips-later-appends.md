# A new group from `now` starts when it is created, not when it was asked for

**Open.** Rank 166: If a member creates its group from `now`, events that are appended between the call of `consume` and that creation are skipped, with no gap. Start it from `0s`, or create the group first.

**Found by** an independent test of `since` and `from`.

**How it shows.** Over HTTP, 40 events were appended 10 ms after `consume` was called, and the member got 34 to 39. In Python it got 9 of 50. With `0s` it got all. a2e46cfa does the same. By the code, the window lasts for as long as any shard is down.

**Cause.** `now` is each shard's end when `offsetsOf` gets to it, and `consume` doesn't say when that has been.

**What was tried.** With `now` taken as the time of the call, like `0s`, the member got all 40. That was not kept. Today's `now` is past every acknowledged append whatever the clocks say, which a reset that skips a backlog relies on. By a time, a writer whose clock is ahead would bring earlier events back. And each creation would take [200 round trips](start-at-a-time-takes-200-round-trips.md), which a package's member can't wait for on a slow link.

**What could be done.** Have `consume` say when its member has joined, and have the packages hold their own appends until then, as for a watch.

**Test.** `TestAGroupFromNowGetsWhatIsAppendedAfterItWasAskedFor` is expected to fail.
