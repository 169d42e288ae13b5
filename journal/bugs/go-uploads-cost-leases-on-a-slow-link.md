# A Go client's own uploads cost it its leases on a slow link with a deep queue

**Open.** Rank 211: A Go client whose own large appends fill a slow link, so that a round trip takes over a sixth of a lease's TTL, can lose that lease. Give it a longer TTL, or a linger.

**Found by** an independent test of the clients.

**How it showed.** Six appends of 500 KB were under way at 1 Mbit/s, behind a queue of 1.5 s. In 60 s, nine of ten Go clients lost leases or locks of 10 s. The packages lost none, and nor did Go with a queue of 300 ms.

**Cause.** The renewal waits behind the appends, so it is also sent on the side link. `goRound` replaces that link whenever an answer has been owed for a sixth of the TTL, which here is about one round trip.

**Tried.** The side link was kept until an answer had been owed for three times as long as its dial took. One and three of five clients then still lost one of their five leases, so that was undone. The guess is that such a dial also outlasts its own limit, since a side link never gets [a rival](../../internal/clientcore/rival.go). Giving it one is untried.

**Test.** `TestASideLinkThatIsOnlySlowIsKeptUntilItAnswers`, which is expected to fail.
