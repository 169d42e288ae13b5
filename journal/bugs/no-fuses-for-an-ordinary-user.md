# On a newer kernel an ordinary user's lock had no fuses, so its command could outlast it

**How it showed.** An independent review ran the tests as an ordinary user, on Linux 7.3. `TestALockOutlastsItsCommandWhenItsSupervisorIsStarved` failed every time: the lock was free, and the command still ran. CI runs as root, and the tests of unprivileged supervisors gave up only the right to raise priorities.

**Cause.** That kernel refuses an unprivileged process a filter on a TCP socket. A [fuse](starved-supervisor.md) that could not get its filter was not lit, and nothing said so.

**Fix.** A fuse goes without the filter if it is refused. Its `IP_MINTTL` already drops its own packets, and a firewall's answers.

**Tests.** `TestAFuseNeedsNoPrivilege` (slow) failed before. The test above now passes for an ordinary user too.

**Cost.** Without the filter, a reset with a TTL of 255 would get through. That left [another bug](no-fuse-where-the-ttl-is-raised.md).
