# A package's `now` and `until` counted from when its call arrived

**Fixed.** A package sends `asked_by_unix_ms`, the latest that its call can have been made by a node's clock. `now` and `until` count from no later.

**Found by** an independent test of the packages.

**How it showed.** In a reproduction, a proxy held the client's requests for 0.8 s. All 18 watches since `now` silently left out an event that another client had appended 0.3 s after the call, and all 18 reads until `now` had it. With the fix none does.

**Cause.** The fix for [durations](since-duration-counts-from-a-late-arrival.md) left these two out. Its estimate is early by a pulse's delay, which is harmless for a duration. But `since now` would then give an append that had just returned, and `until now` would lack it.

**Why the bound is not early.** No pulse was sent before its connection was dialled, so the estimate is early by at most the time from the dial to the first pulse. The bound adds that, a thousandth of the time since the last pulse with a time, and any time that the machine has slept.

**Cost.** One field in two requests, which a node of the last release ignores. A call that is held up still counts from late by that margin: 8 to 54 ms on one busy machine. Behind a balancer, the clock of the node that has the client's pulse now counts as well as that of the node that serves the call. A group's `now` is still the moment of its creation.

**Test.** `TestPackages`, each package's "now is the time of the call, though that is slow to arrive", and Python's `test_a_nodes_time_lies_between_the_earliest_and_the_latest`.
