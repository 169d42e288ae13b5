# With a long `--suspicion`, late timers hid a dead lease

**Fixed.** Heartbeats go at least every 100 ms, however long `--suspicion` is.

**How it showed.** An independent test of [the fix for shorter ones](late-timers-hide-a-dead-lease.md) found it on real nodes, at 10 s. A node that took over just after a pause listed dead instances with no warning, for up to a third of that too long.

**Cause.** A backlog shows only by pings, and the time between two is forgiven. That was a third of `--suspicion`.

**Fix.** That time is now at most a sweep. This replaces a special case, by which a writer pinged sooner while a lease had missed a renewal.

**Cost.** With `--suspicion` over 300 ms, a node sends ten heartbeats a second to each near member, where it sent fewer. The default is fifty.

**Test.** `TestLateTimersHideNoDeadLeaseUnderALongSuspicion`.
