# A package's `now` and `until` counted from when its call arrived

**Fixed.** A watch since `now` is refused, and one without a cursor starts when it is called: see [below](#the-margin-still-lost-events). For reads, a package sends `asked_by_unix_ms`, the latest that its call can have been made by a node's clock. `now` and `until` count from no later.

**Found by** an independent test of the packages.

**How it showed.** In a reproduction, a proxy held the client's requests for 0.8 s. All 18 watches since `now` silently left out an event that another client had appended 0.3 s after the call, and all 18 reads until `now` had it. With the fix none does.

**Cause.** The fix for [durations](since-duration-counts-from-a-late-arrival.md) left these two out. Its estimate is early by a pulse's delay, which is harmless for a duration. But `since now` would then give an append that had just returned, and `until now` would lack it.

**Why the bound is not early.** No pulse was sent before its connection was dialled, so the estimate is early by at most the time from the dial to the first pulse. The bound adds that, a thousandth of the time since the last pulse with a time, and any time that the machine has slept.

**Cost.** One field in two requests, which a node of the last release ignores. A call that is held up still counts from late by that margin: 8 to 54 ms on one busy machine. Behind a balancer, the clock of the node that has the client's pulse now counts as well as that of the node that serves the call.

## The margin still lost events

A watch since `now` missed what was appended in that margin. `watch` returns an iterator without waiting, so no node has heard of it by then. And an iterator began only when its first event was asked for: a watch without a cursor missed even the client's own appends before that.

| option | verdict |
| --- | --- |
| Count `now` from the early estimate, as durations do | It could deliver an append that had returned before the call. A program that accepts that can ask for `0s`. |
| Treat `now` as no cursor | A call that is held up would miss more than before, in silence. |
| Make `watch` a call that is awaited | It breaks every program that watches. Awaiting the first event does the same. |
| **Refuse `now`**, and say what to do | Chosen. Only programs that could miss events break. |

A watch of streams without a fixed start now also makes its call at once, and the client's appends to those streams wait from then until its first event. **Cost:** a watch that is never read holds a call until it is closed.

**Tests.** Each package's own: a watch since `now` is refused, one misses no append before its first event is asked for, and one that is closed unread keeps no call. The first two failed before. "Now is the time of the call, though that is slow to arrive" covers reads and `0s`, and Python's `test_a_nodes_time_lies_between_the_earliest_and_the_latest` the bounds.
