# A registration that was slow to commit was listed late without a warning

**How it showed.** An independent review of [the same fix for repeats](slow-repeat-hides-a-silence.md) stalled every disk for 4 s under a registration. It was listed with no warning 3 s after its TTL, counted from its arrival.

**Cause.** `Leases.Applied` started a lease's silence at the commit. The simulator's checker counted from there too.

**Fix.** For every request that starts a timer, the silence runs from its arrival, and the TTL from when it takes effect. That covers registrations, repeats, and renewals that were parked in a change of epoch. A lease that is late as it commits is warned of at once, as `backlog`. Updates start no timer, and a new writer warns until it has heard each lease.

The checker's L1 is now as strict as the guarantees. It counts a registration from when it was numbered, gives no credit for a late answer, and demands the warning after 2 s, where it allowed 2.5 s.

**Tests.** `TestLookUpsWarnOfALeaseWhoseRegistrationWasSlow`, `TestALeaseThatIsLateAsItCommitsIsWarnedOfAtOnce`.

**Cost.** Such a lease still gets a whole TTL from its commit, since its holder couldn't renew it sooner. Its shard warns meanwhile, until it is renewed or gone.
