# Strangers that keep TLS handshakes waiting keep every tenant's dead leases listed

**Fixed.** A waiting handshake now stops only expiries. A silent lease is [marked unheard](../unheard-leases.md) at its TTL all the same, so it leaves the lists and its lock. The price is that a live holder which needs a new connection for a whole TTL of such a flood is marked too, and can lose a contested lock. It keeps its incarnation otherwise.

**How it shows.** Three nodes shared one process of four threads, so each computed one handshake at a time. Strangers replayed one costly greeting (P-521) for 16 s. One lease of 2 s was dead. Eight others were renewed over a new connection each time. Each row was run once, with and without [the rule that a waiting handshake is a doubt](holder-waits-for-a-handshake.md).

| strangers at each node | connections a second | the dead lease went after | without the rule | live leases lost | without the rule |
| --- | --- | --- | --- | --- | --- |
| 1, or 300, a byte at a time | up to 190 | 2.8 s at most | 2.8 s | 0 | 0 |
| 1 or 4 | 280 | 2.8 s at most | 2.8 s at most | 0 | 0 |
| 12 | 290 | 11.8 s | 2.6 s | 0 | 0 |
| 300 | 250 | still listed | 2.5 s | 0 | 0 |
| 1,000 that don't wait for answers | 480 | still listed | 2.5 s | 0 | 8 |
| 2,400 of those | 1,150 | still listed | 6.5 s | 0 | 8 |

Answers say `overloaded`. Nothing ends the hold while the flood lasts, so a dead holder's lock isn't freed either.

**Cause.** A handshake shows no token, so whoever waits may be any tenant's holder. The newest go first, so the oldest goes on waiting even while most callers get in.

**What was tried.** Only undoing the rule, which lets the same strangers evict the living. That is worse, so the rule stays. Ending this doubt after `--away-after` would do the same, later. [It has been bounded since](handshakes-stop-all-expiry.md).

**Tests.** `TestADeadHoldersLockPassesOnThoughStrangersKeepHandshakesWaiting` and `TestWaitingHandshakesDelayAnExpiryWithinTheLimitAndNoMark`.
