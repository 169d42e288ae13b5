# A writer's crash during a rack outage evicted holders that were being held as a crowd

**How it showed.** An independent tester of the registry found it. Fourteen clients, with leases on three writers, were cut off from every node for 26 s. One node was killed and restarted 12 s into that, and between 4 and all 14 lost their leases.

**Cause.** Which leases belong to a crowd is in the writer's memory, and only a fresh crowd takes leases in. So those of the crashed writer never joined again. They also no longer counted, and with fewer than ten left the hold ended for all.

**Fix.** While any writer has a silent member of a crowd, a lease that a new writer has not heard joins that crowd, and counts towards it (`registry/crowds.go`).

At first it joined only after half of its TTL. An independent tester of that fix crashed three nodes 4 s apart, which kept the count under ten, and up to three leases were lost in 4 runs of 14.
Since then, [live long leases can keep a dead crowd](long-leases-keep-a-dead-crowd.md).

**Cost.** A dead lease that a new writer never hears may share such a hold, for up to four TTLs from the change of writer. Live leases count too until they are heard, so a crash can bring a hold back for that long.

**Tests.** `TestACrowdIsStillHeldAfterOneOfItsWritersHasCrashed` and `TestACrowdIsStillHeldAfterAllOfItsWritersHaveCrashedInTurn`.
