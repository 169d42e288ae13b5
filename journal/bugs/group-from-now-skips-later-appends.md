# A group that a member created from `now` skipped appends that followed the call

**Found by** an independent test of `since` and `from`.

**How it showed.** Over HTTP, 40 events were appended 10 ms after `consume` was called, and the member got 34 to 39. In Python it got 9 of 50. With `0s` it got all. a2e46cfa does the same. By the code, the window lasts for as long as any shard is down.

**Cause.** `now` is each shard's end when `offsetsOf` gets to it, and `consume` doesn't say when that has been.

**What was tried.** With `now` taken as the time of the call, like `0s`, the member got all 40. That was not kept. Today's `now` is past every acknowledged append whatever the clocks say, which a reset that skips a backlog relies on. By a time, a writer whose clock is ahead would bring earlier events back. And each creation would take [200 round trips](start-at-a-time-takes-200-round-trips.md), which a package's member can't wait for on a slow link.

**Fix.** A member is refused if it would create its group from `now`, in Go and so in the commands, gRPC, HTTP and the packages. `CreateGroup` and `ResetGroup` take `now`, and return only once the start is fixed, so their caller knows which appends the group gets. A member of a group that exists may still say `now`, which is ignored. Running programs therefore go on through an upgrade. Having `consume` say when it has joined would have left every caller that doesn't wait with the same loss.

A watch from now needed no change. Over gRPC and HTTP its headers come with its first event, and that follows the fixing of its start.

**Tests.** `TestAMemberCreatesNoGroupFromNow` and `TestAStartFromNowIsFixedWhenItsCallReturns`. The test of the open bug wanted `CreateGroup` to start at a time before it was called, which nothing promises.
