# A firewall that raises the TTL on loopback to 255 still defeats a fuse in two cases

**Open.**

**How it shows.** Both were staged while [the usual case](bug-no-fuse-where-the-ttl-is-raised.md) was fixed, and both are older than that fix.

- If the kernel refuses both a filter and a TCP MD5 key, the fuse is not lit, and nothing says so. A frozen or starved supervisor then lets its command outlast the lock. That takes an ordinary user, on a newer kernel that was built without such keys or forbids MD5.
- If the firewall also rejects the call by ICMP, the fuse blows after a second, even for root, and would kill a healthy command.

**Cause.** In both, only `IP_MINTTL` is left to drop the packet. Neither a filter nor a key sees ICMP.

**What was tried.** The key, which mends neither. Refusing to run a command without a fuse was not built: it would also refuse every lock where there is no loopback. Leave loopback out of such rules, and use the fencing token.

**Tests.** `TestAFuseWithNeitherFilterNorKeyBurnsThoughAFirewallRaisesItsTTL` and `TestARefusalThatQuotesARaisedTTLDoesNotBlowAFuse` (slow) are expected to fail.
