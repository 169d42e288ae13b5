# Strangers' TLS handshakes stop all expiry at a node

**Open.** Rank 314: For as long as anybody keeps TLS handshakes waiting at a node, it expires no lease. Dead ones are still marked unheard on time, and their locks pass on. Use a firewall.

**How it shows.** A reading of the manual found it. A dead lease has not expired after twenty times `--away-after`.

**Cause.** Whoever waits may be a holder, so `registry/doubt.go` excuses that time without limit.

**Why no fix keeps both promises.** Take two runs with the same flood through one proxy. In the first, the holder is dead. In the second it lives, has lost its connection, and dials again and again, and each of its handshakes waits until it is given up. In the first, the flood has a stranger's handshake in the place of each of those. Until a handshake has ended it shows no token, so the node sees the same in both runs. If it ever expires the dead lease, it expires the live one, and a live lease comes first.

| way out | why not |
| --- | --- |
| Bound the wait by `--away-after` | A stranger could then end live leases, which `TestWaitingHandshakesDelayAnExpiryAndNoMark` forbids. |
| Count only handshakes from a holder's last address | A new writer knows no addresses, and a holder may come back through another proxy. Behind one proxy it changes nothing. |
| Wait only for the handshakes that came before the lease's deadline | The holder may have given that one up, and be waiting in a later one. |

**Its rank.** [An independent review](../reviews/of-what-no-system-can-do.md) agreed that this is a delay: marks and locks are on time. It ranks high there, since it needs no token, and dead registrations take up their shard's room meanwhile.

**Test.** `TestADeadLeaseExpiresThoughStrangersKeepHandshakesWaiting` is expected to fail.
