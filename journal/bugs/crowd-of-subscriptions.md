# One token's subscriptions could make a turn so long that other nodes took the node for silent.

**How it showed.** In an independent review, a read-only token held 260,000 subscriptions in one shard, within its budget, and the shard changed epochs up to three times. No answer was wrong, and appends waited up to 172 ms.

**Causes.** Two steps visited every subscription in one turn, whatever the token's allowance. Those that a record was not offered to all fell behind at once, which took 35 to 55 ms. And when the shard moved they were all told at once, which took over 100 ms. So did a jump of the shard's state, and the queue for catching up had no bound for those that were ended or backlogged.

**Fix.** Each of these is now noted in one step, after which the subscriptions are offered nothing and their cursors stand still. Later turns visit 4,096 each (`watch/chores.go`). Live subscriptions are indexed by filter and by token, so that a token which has spent twice its allowance is passed over without a visit, and others stay live. One that is due a progress mark before its visit first falls behind, so it never claims to be current.

**Tests.** `TestATurnVisitsOnlySoManyOfATokensSubscriptions` and `TestACrowdMissesNothingThoughItIsVisitedOverManyTurns`, in `watch`.

With the allowances cut to almost nothing, so that the simulator reaches these steps, 2,999 of 3,000 seeds passed. The other showed [a spoiled election](full-follower-was-no-fault.md).

**What was left.** The review's own test passed 4 times in 6, on a machine with a load average of 180 to 1,100, and other tenants' appends waited up to 81 ms. The old code passed its one run there too. In the two failures the node was found slow. Its longest turns, 20 ms of CPU in a run that timed them, came while the subscriptions were being made, at over 100,000 a second. They are now [paced](subscriptions-made-at-full-speed.md).

**Cost.** The last of 260,000 subscriptions hears 64 turns later that its shard has moved, and another token's may wait behind them. When a token is passed over in the middle of a record, those with the same filter that had been offered it catch up from the log too. The allowance is still for each token, and not for the node.
