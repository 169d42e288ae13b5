# An independent review of the last fixes to sessions

It covered ce1073f, daaa75f, fd6507e and 25b4a4a.

**Found and fixed.**

- A registration that was only out of turn three times [stopped giving way](../bugs/abandoned-registration.md) to its caller's retry.
- At the bound of 4,096 streams, keyed appends [never waited for room again](../bugs/appends-never-waited-again.md).

**Found and left.**

- A registration that really was overtaken three times [can replace its retry](../bugs/abandoned-registration.md).
- In a test of the inbox alone, a token's full line held about 46,000 subscriptions and emptied in 2.9 s, as [the limits](../../docs/limits.md) say. Behind it there was room for about 16,000 cancellations, and the next would close its session. Without tokens all clients [share that line](../bugs/one-line-for-all-new-watches.md), so one can delay the others' new watches, or get them turned away, for as long as it floods.

**What held.** 150 random stories of about 1,200 appends each, against a model of a shard, had timeouts, cancellations, failovers, broken links, refusals and attempts in any order. No stream lost its order, no write was sent under two numbers or passed by a floor, no outcome was wrong, and nothing hung. They passed with a bound of one stream too. They were not kept.

By reading only: a client sends no credit before a subscription's first answer, a cancellation stays behind its subscription, and a closed session's waiting subscriptions start nothing, though they use up their token's pace. A revoked token's sessions are closed and sent nothing. `TestCloseEndsARevocationsLastWait` passed three times.

**The changed checker.** The simulator's checker now demands that keys are kept for 150 s, and not 120. That is stricter.
