# A dead lease among long ones stays listed until one of them is renewed

**Open.**

**How it shows.** Ten or more of a tenant's clients hold leases on a writer, and none renews for a while, since their TTLs are long. A lease with a short TTL dies then. It is held for `mass_silence`, with the warning, until one of them is heard or `--away-after` has passed, and then has its grace. This is what is left of [a bug that an independent tester of the registry found](bug-dead-lease-held-again-and-again.md).

**Cause.** Take two runs. In the first, that holder dies. In the second, all of the clients are cut off at that moment. Until another renewal is due, the nodes get the same renewals in both. Promise 40 wants the lease gone, and promise 38 wants it kept. A live lease comes first.

**What was tried.** The hold [no longer returns](bug-dead-lease-held-again-and-again.md) once another client has been heard. Two more rules were weighed, and not written. Counting only clients that have missed a renewal themselves would evict the short leases in an outage of all clients (`TestShortLeasesAmongLongOnesSurviveAnOutageOfAllClients`). Ending the hold after three TTLs would do so in a longer outage, and still be late.

Any lease of the tenant on that writer that is renewed often avoids it.

**Test.** `TestADeadLeaseAmongLongOnesGoesOnTime`, which is expected to fail.
