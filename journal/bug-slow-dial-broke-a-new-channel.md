# A slow dial broke a new channel, and ended the forwarded requests that waited for it

**How it showed.** `TestAFullNodeTakesRoomBackFromForwardedWatches` failed once under the race detector on a crowded machine: 984 of its first token's subscriptions got `UNREACHABLE`. That run didn't print the reason, so the cause is inferred. With that lane's dials delayed by 150 ms, 2 runs of 4 failed at the same step, with "messages from it were lost". A client asks again, so it cost only time.

**Cause.** A link drops what waits for it once a dial has taken 100 ms, and logs nothing. That may be the batch with which a target accepts a channel. The forwarder took the next for a sign of loss, though it had sent no request yet.

**Fix.** Until a forwarder has heard from the target, any batch opens the channel. The earlier ones can only have been empty.

**Test.** `TestAChannelOpensThoughTheTargetsFirstBatchIsLost`. With the delayed dials, the first test then passed 4 runs of 4.
It still fails on a starved machine. Under the race detector, on two crowded cores that it shared with two spinners, it failed 4 runs of 4 in other ways: three lost their connection, as they do after their minute, and in one a new token's first greeting was turned away.

**Cost.** None.
