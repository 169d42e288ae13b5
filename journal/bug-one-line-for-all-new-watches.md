# Without tokens, one client's flood of subscriptions holds up everyone's new watches

**Open.**

**How it shows.** [An independent review](review-of-the-last-fixes-to-sessions.md) tested the inbox alone. A full line held about 46,000 subscriptions and emptied in 2.9 s. Another client's new watch at that node waits behind them, or gets Busy. Behind a full line there was room for about 16,000 cancellations, and the next would close its session. It has not been tried on a real cluster.

**Cause.** Since daaa75f, [subscriptions wait in a line for each token](bug-subscriptions-made-at-full-speed.md), and without tokens all clients count as one. So do clients that share a token. Cancellations join the line so as not to pass their subscriptions, and have no answer by which they could be refused.

**What was tried.** That change keeps a quarter of the room for cancellations. Nothing has been tried since. A line for each session would still need one pace over them all, or a flooder could open more sessions.

**Tests.** `TestWithoutTokensOneClientsSubscriptionsHoldUpNoOthers` and `TestAClientCanCancelACrowdOfWatchesBehindAFullLine`, in `server`, are expected to fail.
