# With a long `--suspicion`, late timers hide a dead lease

**Open.** Rank 168: With `--suspicion` over about 5 s, a node that takes over just after a pause can list dead instances with no warning, for up to a third of that too long.

**How it showed.** An independent test of [the fix for shorter ones](late-timers-hide-a-dead-lease.md) found it on real nodes, at 10 s.

**Cause.** A backlog shows only by pings, and one period between them is forgiven. No fix was tried.

**Test.** `TestLateTimersHideNoDeadLeaseUnderALongSuspicion` is expected to fail.
