# A dead lease among long ones stays listed for up to `--away-after`

**Fixed.** The lease is [marked unheard](../unheard-leases.md) at its TTL, so it gets no traffic, keeps no lock and fails no status. Only its expiry is still late, as [the guarantees](../../docs/guarantees.md#leases-without-a-linger) say.

**How it shows.** An independent tester of the registry found it. In a healthy cluster, sixty instances renewed a TTL of five minutes every 100 s, all at once. One with a TTL of 10 s died, and stayed listed, and in DNS, for 318 s. It is held for `mass_silence`, with the warning.

**Cause.** A writer holds a lease while it hears none of the tenant's clients for half of that lease's TTL. The others' renewal ends the hold, but 5 s later they have been silent for that long again, before the grace is over.

Take two runs. In the first, that holder dies. In the second, it is cut off with all of the others, or most. Until their renewals are due, the nodes get the same input in both. Promise 40 wants the lease gone, and promise 38 wants it kept. A live lease comes first.

**What was tried.** For a while, the hold did not return once another client had been heard, unless the others were overdue themselves. **That was undone, since it lost live leases.** An independent tester of the fix cut off a rack with twelve TTLs of two minutes and three of 10 s, for 26 s. One client elsewhere registered meanwhile, and all three short leases expired. Applying that rule only after three of the lease's TTLs kept them in that outage, but lost them in one of 55 s, which they survive without it.

Two more rules were weighed, and not written. Counting only clients that have missed a renewal themselves would evict the short leases in an outage of all clients (`TestShortLeasesAmongLongOnesSurviveAnOutageOfAllClients`). Ending the hold after three TTLs would do so in a longer outage, and still be late.

Any lease of the tenant on that writer that is renewed often avoids it.

**Tests.** `TestADeadLeaseAmongLongOnesIsMarkedOnTime` and `TestADeadLeaseAmongLongOnesStaysMarkedWithoutAWarning`. `TestShortLeasesInARackOfLongOnesSurviveThoughAnotherClientIsHeard` fails with the rule that was undone. `TestAShortLeaseAmongLongOnesSurvivesALongOutageOfAllClients` and `TestAHolderThatMissesTheGapBetweenTwoOutagesKeepsItsLease` guard that side too.
