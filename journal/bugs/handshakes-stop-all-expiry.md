# Strangers' TLS handshakes stopped all expiry at a node

**How it showed.** A reading of the manual found that a dead lease had not expired after twenty times `--away-after`, while anybody kept TLS handshakes waiting. An independent check of clients' records then showed the other side of it on real nodes: beside 3,000 clients that kept connecting, eight of eight dead leases with a linger of 0 were marked unheard instead of expiring.

**Cause.** Whoever waits may be a holder, so `registry/doubt.go` excused that time without limit, and for every lease, as if the writer knew that it was missing renewals. It doesn't know that: a handshake shows no token.

**Fix.** Waiting handshakes are now a guess like the other two, with the reason `handshakes`. They hold only leases that state no linger, each for at most `--away-after`, and those [give way](dead-held-leases-fill-a-shard.md) when room is short. Any other lease waits at most 500 ms for a handshake. That deleted the second set of doubts that lapses had.

**Cost.** No rule keeps both sides. Take two runs with the same flood through one proxy. In the first the holder is dead. In the second it lives, has lost its connection, and each of its handshakes waits until it is given up. The node sees the same in both. So a holder that can finish no handshake with any node now loses its lease: after its linger if it states one, and otherwise after `--away-after`. One with an open connection is not affected. Answers no longer say `overloaded` for handshakes, since marks are on time. The alert on held expiry still fires.

| also considered | why not |
| --- | --- |
| Count only handshakes from a holder's last address | A new writer knows no addresses, and a holder may come back through another proxy. Behind one proxy it changes nothing. |
| Wait only for the handshakes that came before the lease's deadline | The holder may have given that one up, and be waiting in a later one. |

**Tests.** `TestADeadLeaseExpiresThoughStrangersKeepHandshakesWaiting`, `TestWaitingHandshakesDelayNoLeaseThatStatesALinger` and `TestWaitingHandshakesDelayAnExpiryWithinTheLimitAndNoMark`. The last replaces one that wanted a hold without limit. The first used to count expiries in the checkers' log, which it had waived, so it could never pass. It now looks the lease up.
