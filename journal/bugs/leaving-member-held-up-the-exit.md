# A member that was leaving its group held up a node's exit for 30 s

**Fixed.** `Acknowledge` now waits for the leave only until its own call ends. The leave goes on without it, so a caller that hangs up early still passes its streams on.

**How it showed.** In [the last check from outside](../reviews/the-last-check-from-outside.md), a node still ran 15 s after SIGTERM. Its stacks had two calls of `Acknowledge` with `leave`, one by gRPC and one by HTTP.

**Cause.** The handler deregistered the member with a context that nothing cancelled. A node that has ended its turns answers nothing, so the handler waited for the client's timeout of 30 s, and the port waited for the handler. Without a quorum, such a call also outlasted its deadline. No other handler of the gateway waits in that way.

**Test.** `TestANodeStopsPromptlyWhileAMemberOfAGroupIsLeaving`. Before the fix, the exit took 30.02 s.
