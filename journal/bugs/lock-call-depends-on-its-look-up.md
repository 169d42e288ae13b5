# A repeated `Lock` outlasted its lease, or renewed with a wrong TTL, if its look-up stalled

**Fixed.** The renewal states the call's TTL, and the writer refuses another. A call that states none renews three times a second until its look-up answers.

**How it showed.** By reading [the last fix](lock-says-held-for-a-ttl-it-ignores.md). A call without `ttl_ms` waited 3.3 s on a lease of 1 s.

**Cause.** Only the look-up told the gateway the place's TTL. A shorter wait was rejected, since a slow look-up would then fail every call.

**Cost.** Up to ten more renewals for a call whose look-up stalls. The refusal no longer names the right TTL. During an upgrade, a writer of the last release renews before the gateway refuses.

**Tests.** `TestAnotherTTLIsRefusedWithoutALookUp`, `TestTheWriterRefusesARenewalThatStatesAnotherTTL` and `TestALockCallWithoutATTLKeepsTheShortestLeaseThroughASlowLookUp`.
