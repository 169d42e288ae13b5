# A lock's command ran without a fuse, or was killed by one, under a firewall that raises the TTL

**How it showed.** Two cases were staged while [the usual one](no-fuse-where-the-ttl-is-raised.md) was fixed. In both, a firewall raises the TTL on loopback to 255.

- If the kernel refused both a filter and a TCP MD5 key, [the fuse](starved-supervisor.md) was not lit, and nothing said so. A frozen or starved supervisor then let its command outlast the lock.
- If the firewall also rejected the call by ICMP, the fuse blew after a second, even for root, and would kill a healthy command.

**Cause.** A fuse stayed on the network for as long as it burnt, where only `IP_MINTTL` was left to drop answers. And a fuse that could not be lit was no error, whatever the reason: no loopback, no descriptors, or a deadline over two hours away.

**Fix.** It is in `cli/fuses_linux.go`.

- After its first packet, a fuse binds itself to a device that doesn't exist. It sends and receives nothing more, and its timer runs on.
- Without a filter, that packet carries an IP option that makes the kernel discard it on arrival. This replaces the key.
- The first fuses are lit before the command starts. If they can't be, it is not started, and `register` fails with the reason.
- A renewal that the fuses can't follow doesn't count, so the command is stopped at the deadline that they have.
- A deadline over two hours away gets a fuse of two hours, which is replaced each hour.

Fuses of 5 s were lit on Linux 7.3 in 72 settings: with and without privilege, three kinds of TTL, three hooks and four verdicts. In 68 they blew within 40 ms of their time. In four they were refused: no privilege, and a reset with a TTL of 255 from the output or prerouting hook. One of 280 s was 0.15 s late.

**Fuses that need no network were tried.** A helper that is killed by its own POSIX timer closes a pipe, which signals the group. But it needs a CPU to die: beside 1,200 busy processes it was 0.9 to 4.2 s late, in ten tries. A `perf_event` clock for a whole CPU was refused to an ordinary user, and one for a process stands still while that waits.

**Cost.** A lock's command doesn't run in those four settings, where the key could serve, nor without loopback, nor where a sandbox lacks these socket options, nor at a terminal whose job is outside the PID namespace. One with more process groups than the supervisor may have descriptors [was stopped at first](supervisor-short-of-descriptors-or-ports.md). With a TTL of over two hours, a supervisor that is frozen for an hour may have its command ended early.
Before Linux 5.7 an ordinary user can't choose a socket's device. The second firewall then gets a refusal, or still kills the command if it is set up while a fuse burns. No such kernel was run: the test refuses the option.

**Tests.** All are slow. `TestAFuseWithNeitherFilterNorKeyBurnsThoughAFirewallRaisesItsTTL`, `TestARefusalThatQuotesARaisedTTLDoesNotBlowAFuse`, `TestACommandIsNotStartedIfTheKernelCouldNotEndIt` and `TestACommandIsStoppedOnceTheKernelsDeadlineCannotBeMoved` failed before.
`TestAFuseBlowsOnTimeThoughAFirewallBeginsToRefuseIt`, `TestAFuseThatARefusalWouldBlowIsNotLit` and `TestADistantDeadlineHasAFuseThatIsReplacedInTime` came with the fix.
