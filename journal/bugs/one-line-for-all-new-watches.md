# Without tokens, one client's flood of subscriptions held up everyone's new watches

**How it showed.** [An independent review](../reviews/of-the-last-fixes-to-sessions.md) tested the inbox alone. A full line held about 46,000 subscriptions and emptied in 2.9 s. Another client's new watch at that node waited behind them, or got Busy. Behind a full line there was room for about 16,000 cancellations, and the next would close its session.

**Cause.** Since daaa75f, [subscriptions wait in a line for each token](subscriptions-made-at-full-speed.md), and without tokens all clients count as one. So do clients that share a token. Cancellations join the line so as not to pass their subscriptions, and have no answer by which they could be refused.

**Fix.** A token's sessions take turns in its line, under the one pace, and each keeps its own order. A session may hold no more of the token's room than it leaves free. Cancellations have room of their own, in which a token can cancel all its 262,144 watches at once. The lines feed the inbox one turn's worth at a time, so that those don't hold up other tokens.

**Tests.** `TestWithoutTokensOneClientsSubscriptionsHoldUpNoOthers`, `TestAClientCanCancelACrowdOfWatchesBehindAFullLine`, `TestAClientCanCancelAllItsWatchesAtOnceAndHoldsUpNoOthers` and `TestATokensSessionsShareItsPaceAndEachKeepsItsOrder`, in `server`. All four failed before.
On three real nodes, one client made 224,000 subscriptions and cancelled them. In three runs each, another client's longest wait for a new watch was 0.11 to 0.28 s, where it had been 0.75 to 1.17 s.

**Cost.** Cancellations can hold 160 MiB more. A token's full line takes 4 s instead of 3. One session gets Busy beyond about 32,000 waiting subscriptions, where it was 46,000.

A token's gRPC and HTTP callers at a node are one session, so their new watches still wait for each other, which is [an open bug](new-watch-silent-behind-a-crowd.md). A session is still closed if its token has over 300,000 cancellations waiting, or fewer while other tokens have crowds of them too.
