# A dead TypeScript or Python member repeated up to 99 finished tasks of each stream

**Found by** an independent test of groups and timers.

**How it showed.** A member had finished 40 tasks of 0.5 s when it was killed, and all 40 ran again. About 100 ms of work is promised.

**Cause.** A batch has up to 100 events, and the packages reported it only after its last handler.

**Fix.** Once a batch has been worked on for 100 ms, or in hand for that and a slow loop's lag, the member begins no more of it. It reports what is handled, and gives the rest back as `interrupted`, which the node sends again. Batches of one event were not chosen, since a stream would then take a round trip for each event.

Events that are given back are fetched from their writer again, which takes about 50 ms. So the node then shrinks that member's batches to what it got done, and doubles them when they are quick (`gateway/batchsize.go`). In one run of each, a Python member handled so many events a second:

| handlers | before | giving back | with smaller batches |
| --- | --- | --- | --- |
| 120 ms, one stream | 8.1 | 5.8 | 7.8 |
| 2 ms, 32 streams | 10,400 | 7,400 | 10,200 |

**Cost.** A round trip for each 100 ms of a stream's work, and the middle column at a node of 0.5.0. Quick events that are followed in their batch by a long one, under 100 ms of work in all, are reported only when that ends.

**Test.** "a finished task is reported before the rest of its batch", in each package's own tests, and `TestBatchesShrinkToWhatTheCallerGetsDoneAndGrowAgain`.
