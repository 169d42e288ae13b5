# A registration that was slow to commit is listed late without a warning

**Open.** If a registration waits to commit and is never renewed, it is listed for that much longer than the guarantees allow, and look-ups don't warn.

**How it showed.** An independent review of [the same fix for repeats](bug-slow-repeat-hides-a-silence.md) stalled every disk for 4 s under a registration. It was listed with no warning 3 s after its TTL, counted from its arrival.

**Cause.** `Leases.Applied` starts a lease's silence at the commit. The simulator's checker counts from there too.

**Fix.** None was tried. The writer could keep the time of arrival with the proposal, and treat it as `Leases.Renew` does.

**Tests.** `TestLookUpsWarnOfALeaseWhoseRegistrationWasSlow` is expected to fail.
