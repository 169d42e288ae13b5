# A call that had just ended could drop one append of a producer, and store the next

**How it showed.** When a producer left a node that was slow or paused, an append that it resent could end as unknown at once, and was then not stored though later ones were. Nothing acknowledged was lost.

**Found by** `make chaos` on a starved machine, seeds 843692689 and 843692697. A few appends over gRPC were told that "the shard no longer remembers whether an earlier attempt took effect", with no disk full and under 3,000 appends waiting. Three nodes that are paused in turn, for 0.7 s of every 1.5 s, show it too: up to 5 of 90,000 appends, in one run of six at ac492701, and in the one run each at 242724a3 and a2e46cfa.

**Cause.** A call's end reaches its appends in two ways, each in a goroutine of its own: the context of the message that is being started is cancelled, and the producer is abandoned. If the first comes first, the rest of that message is refused. gRPC may then deliver another message, whose context is new. Its appends are sent, and name no dropped one as their `after`. The shard stores them, and from then on can't take a lower sequence. A build that logged both steps showed this order for each of the two appends that it told "unknown".

[The API's third reason](../../docs/grpc.md#producers) for such an answer covers the case in its words. But nothing had stood in that append's way, and `Producer.Abandon` takes the newest first to prevent just this.

**Fix.** A producer's call that has ended starts no further message. In five runs on real nodes under pauses, a trial build with such a check dropped no append in this way, where the build without it dropped 70. An independent test of the fix found nothing wrong in 7 million appends, but its faults didn't show the bug without the fix either.

**Cost.** One look at the call's context for each message of a producer. It was not timed.

**Test.** `TestACallThatHasEndedSendsNoAppendPastOneThatItDropped`.
