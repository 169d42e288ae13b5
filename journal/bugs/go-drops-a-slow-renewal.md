# Go lost a lock when every answer took over 2.5 s

It took two fixes. [An independent review](../reviews/of-what-no-system-can-do.md) did not agree that what the first left was a mere delay: the holder lives, a node answers every renewal well within the TTL, and the lease is lost, against promise 36.

## Round trips of several seconds

**How it showed.** An independent test lost a lock of 10 s with round trips of 2.7 s, and one of 30 s with 4 s. With 2 s both were held. a2e46cfa loses them too.

**Cause.** A link that had been silent for 2.5 or 3 s was closed, so its late answers never came, and a new dial got 3 s at most. Those timers also decide how soon a new connection is tried, so they couldn't just grow.

**Fix.** The new connection is dialled at the same moment as before, but beside the old link or dial, and whichever speaks first stays (`clientcore/rival.go`). That happens only while the session has leases, for at most their longest TTL or a minute, and while no quick answer has come by another link. So a node that alone is dead or frozen is left as before.

| option, by reasoning | why not |
| --- | --- |
| Keep only the link that has an overdue renewal, as the review sketched. | An unanswered ping closes it between two renewals, and the next writer's link too. A new one costs two round trips, or three with TLS. |
| Close it for all but late renewals, and take it up again if it speaks. | Its node still has the subscriptions and credit that the client has taken back. |
| Keep every link, and let the side link find out whether new connections do better. | After an outage, that one dial may spend 3 s on a node that is still dead. |

**On real nodes**, `tideline lock` ran behind a proxy that began to delay both ways, and each new connection, for 65 s. Each cell is one run with all addresses, and one behind a single address:

| TTL, round trip | before | after |
| --- | --- | --- |
| 10 s, 2.7 s | held, held | held, held |
| 10 s, 3.7 s | lost, lost | held, held |
| 30 s, 4 s | lost, lost | held, held |
| 30 s, 11 s | lost, lost | held, held |

A proxy acknowledges packets at once. A link whose TCP is resending is kept by the same rule, which was not tried on a real network.

**What is left.** A holder counts from the sending, so answers must come within about half the TTL, or 0.4 of it for the commands, which stop COMMAND early. [The manual](../../docs/grpc.md#rules-for-callers) says so. A client without a lease still gives a dial 3 s at most, so it can't begin on such a network.

**Cost.** While nothing answers, a holder has up to two connections to a node, and three more dials waiting.

**Tests.** `TestALeaseIsHeldWithRoundTripsOfSeveralSeconds`, and those in `rival_test.go`. `TestALeasePutsOffNoEscapeFromSilentLinks` compares a holder with a client that has no lease.

## Round trips of over a third of a short TTL

**The first fix.** With a short TTL, round trips of over a third of it no longer lose the lease. A lease remembers the ids of up to four renewals that were taken back, and an acknowledgement of one still counts, from when it was sent (`clientcore/overdue.go`). Nothing is sent more often, or waited for.

**Found by** a check of [the packages](packages-drop-a-slow-renewal.md) behind a delaying proxy.

**How it first showed.** A lock of 3 s was held with round trips of 0.9 s, and lost with 1.2 s. The holder ended it, so no two held it.

**The cause of that.** A try ends after the lease's interval, or a second if that is more, and its answer was then ignored. Answers within half the TTL are enough to keep the lease.

**What failed.** At first a lease remembered only the last attempt of a try that had timed out. That passed the unit test, but on real nodes a lease of 3 s was still at risk within 20 s in 7 of 10 runs, with round trips of 1.2 and 1.4 s. A slow link is suspected, so attempts are also taken back in mid-try, to go another way. With those too it was at risk in none of 20.

**Other ways.** Overlapping tries [choked Python](python-renewals-choke-after-a-stall.md). A longer timeout would put off the try that replaces a lost one.

**Cost.** A little memory while renewals go unanswered. With 60,000 leases of 10 s in one client and all nodes paused for 12 s, every lease was held again at the same two-second sample as without the fix. The process had 255 MB, against 226. After a pause of 5 s none was at risk.

**Tests.** `TestARenewalCountsIfItIsAnsweredWithinHalfTheTTL`, and those after it.
