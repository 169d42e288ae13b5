# A slow dial broke a new channel, and ended the forwarded requests that waited for it

**How it showed.** `TestAFullNodeTakesRoomBackFromForwardedWatches` failed once under the race detector on a crowded machine: 984 of its first token's subscriptions got `UNREACHABLE`. That run didn't print the reason, so the cause is inferred. With that lane's dials delayed by 150 ms, 2 runs of 4 failed at the same step, with "messages from it were lost". A client asks again, so it cost only time.

**Cause.** A link drops what waits for it once a dial has taken 100 ms, and logs nothing. That may be the batch with which a target accepts a channel. The forwarder took the next for a sign of loss, though it had sent no request yet.

**Fix.** Until a forwarder has heard from the target, any batch opens the channel. The earlier ones can only have been empty.

**Test.** `TestAChannelOpensThoughTheTargetsFirstBatchIsLost`. With the delayed dials, the first test then passed 4 runs of 4.
It also fails in other ways on a starved machine, under the race detector. Before the fix, on two crowded cores with two spinners, three runs of four lost a connection, which the test closes after a minute. In the fourth a new token's first greeting was turned away. That was probably the test's fault: a node answers `RETRY` until it knows the token, or while its lease on tokens has lapsed, and the test's greeting took that for a refusal. It failed in the same way with the other nodes paused for 2 s, and now asks again as clients do. After the fix, at a load of about 300 on 32 cores, two runs of two took longer than that minute and failed. That was the test's fault, since it then freed the room that it meant to hold. Each token now has its own minute, and the session stays open. An independent review found the new test as strict about all that is promised.

**Cost.** None.
