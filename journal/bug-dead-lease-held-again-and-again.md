# A dead lease among long ones was held again after each of their renewals

**How it showed.** An independent tester of the registry found it. In a healthy cluster, sixty instances renewed a TTL of five minutes every 100 s, all at once. One with a TTL of 10 s died, and stayed listed, and in DNS, for 318 s.

**Cause.** A writer holds a lease while it hears none of the tenant's clients for half of that lease's TTL. The others' renewal ended the hold, but 5 s later they had been silent for that long again, before the grace was over. So only `--away-after` ended it.

**Fix.** Once another client has been heard while the lease was missing, the others' silence holds it only if the last to be heard has missed a renewal of its own, or they are a crowd (`registry/crowds.go`). [The first hold remains](bug-dead-lease-among-long-ones.md).

**Cost.** A live holder among long leases can lose its lease if all clients are cut off twice, it doesn't get through in between, and the others aren't due within its grace.

**Tests.** `TestADeadLeaseAmongLongOnesIsHeldOnlyUntilOneIsHeard`. `TestAShortLeaseAmongLongOnesSurvivesALongOutageOfAllClients` and `TestAHolderThatMissesTheGapBetweenTwoOutagesKeepsItsLease` guard the other side.
