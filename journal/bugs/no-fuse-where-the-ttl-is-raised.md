# An ordinary user's lock had no fuses where packets on loopback have a TTL of 255

**How it shows.** An independent review lit [fuses](starved-supervisor.md) of 5 s with no privilege, on Linux 7.3, in twelve kinds of network. Eight blew on time. The other four had a firewall that raises the TTL of packets on loopback to 255, or one that resets calls on a machine whose default TTL is 255.
Where that rule came first, the fuse was not lit, and nothing said so. The supervisor still stops the command, but a frozen or starved one lets it outlast the lock. Where the rule came later, the fuse blew after a second, and killed a healthy command.

**Cause.** [Without its filter](no-fuses-for-an-ordinary-user.md), a fuse dropped only packets whose TTL was below 255.

**Fix.** A fuse that is refused its filter takes a TCP MD5 key, which needs no privilege, so the kernel drops every answer that is not signed. It would accept its own signature, so it calls port 0, where nobody can listen. With a filter, or with neither, it calls itself as before.

**Tests.** `TestAFuseWithoutAFilterBurnsThoughAFirewallRaisesItsTTL` and `TestAFuseWithoutAFilterIgnoresAResetWithTheHighestTTL` (slow) failed before. So did `TestALockOutlastsItsCommandWhenItsSupervisorIsStarved`, run by hand as an ordinary user under such a rule. Fuses of 3 s were also lit in nine kinds of network, with the filter and without, one with a rule that came later. They blew on time in eight. The ninth, and a kernel that refuses the key too, were [another bug](fuse-that-relies-on-the-ttl.md), whose fix replaced the key.

**Cost.** A firewall's log may show calls to 127.0.0.1:0.

**Review.** An independent review lit fuses of 1.2 to 140 s with no privilege, on Linux 7.3, under nine settings of sysctls, firewalls and refused keys: none blew early, none was over 0.2 s late, and the kernel logged nothing about them.
In that review `TestTheKernelEndsACommandWhoseSupervisorNeverRuns/terminal` failed once, as root. It fails in the same way if `starve` is given the main thread, which Go never ends, so that the supervisor is never let go. The tests now keep that thread from it.
