# Strangers' TLS handshakes stop all expiry at a node

**Open.** Rank 192: For as long as anybody keeps TLS handshakes waiting at a node, it expires no lease. Dead ones are still marked unheard on time, and their locks pass on. Use a firewall.

**How it shows.** A reading of the manual found it. A dead lease has not expired after twenty times `--away-after`.

**Cause.** Whoever waits may be a holder, so `registry/doubt.go` excuses that time without limit.

**What could be done.** Bound it by `--away-after`, like any suspicion. A stranger could then end the leases of live holders that must reconnect, which `TestWaitingHandshakesDelayAnExpiryAndNoMark` forbids. Before its handshake has ended, a holder behind the same proxy can't be told from the stranger, so one of the two promises must give way. A live lease comes first.

**Test.** `TestADeadLeaseExpiresThoughStrangersKeepHandshakesWaiting` is expected to fail.
