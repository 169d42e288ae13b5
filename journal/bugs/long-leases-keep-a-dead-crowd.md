# After a crash, live leases with long TTLs keep a dead crowd listed until they are renewed

**Fixed.** Each lease of the crowd is [marked unheard](../unheard-leases.md) at its TTL. Only its expiry is still late, as [the guarantees](../../docs/guarantees.md#leases-without-a-linger) say.

**How it shows.** An independent tester of [a fix](crash-broke-up-a-crowd.md) found it. Twelve clients with a TTL of 2 s died together, and a writer of sixty live leases of five minutes then crashed. The twelve stayed listed for 47 to 58 s, with the warning. Before that fix they went within 15 s.

**Cause.** The new writer has yet to hear the long leases, so they count as part of the crowd, whose short leases are held as long as its longest.

**What was tried.** Only leases that had missed a renewal were let lengthen a hold. Another tester then lost 6 to 10 of a rack's 12 live short leases, when the writer of its long ones crashed. A live lease comes first, so that was undone (`TestARacksShortLeasesAreHeldThroughACrashOfItsLongOnesWriter`).

**Test.** `TestLongLeasesDelayNoMarkOfADeadCrowdAfterACrash`.
