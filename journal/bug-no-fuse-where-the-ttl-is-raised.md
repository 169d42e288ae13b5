# An ordinary user's lock has no fuses where packets on loopback have a TTL of 255

**Open.**

**How it shows.** An independent review lit [fuses](bug-starved-supervisor.md) of 5 s with no privilege, on Linux 7.3, in twelve kinds of network. Eight blew on time. The other four had a firewall that raises the TTL of packets on loopback to 255, or one that resets calls on a machine whose default TTL is 255.
Where that rule came first, the fuse was not lit, and nothing said so. The supervisor still stops the command, but a frozen or starved one lets it outlast the lock. Where the rule came later, the fuse blew after a second, and killed a healthy command.

**Cause.** [Without its filter](bug-no-fuses-for-an-ordinary-user.md), a fuse drops only packets whose TTL is below 255.

**What was tried.** No fix. Run `register` as root, leave loopback out of such rules, and use the fencing token.

**Test.** `TestAFuseWithoutAFilterBurnsThoughAFirewallRaisesItsTTL` (slow) is expected to fail. It passes with the filter, and without the rule.
