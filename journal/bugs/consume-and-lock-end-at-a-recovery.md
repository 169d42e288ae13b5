# A recovery ended Go consumers, and waiters for a lock

**Fixed.** They wait for the confirmation.

**How it showed.** An independent test of recoveries recovered without `--lock-ttl`. `consume` and a waiting `lock` exited, though the confirmation came within seconds.

**Cause.** The refusal counted as final.

**Fix.** `Consume` warns once, and tries again. So does a contender that has begun to wait, in silence, in all three clients. A new one still fails with the reason, and does not hang for a day.

**Cost.** Each asks up to ten times a second meanwhile.

**Tests.** `TestAWaiterAndAConsumerOutlastARecoveryAndGroupsCanBeMended`, and "a put and a waiter get past a loss that a get reports", in each package.
