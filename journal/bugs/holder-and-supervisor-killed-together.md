# When both of a lock's `tideline` processes were killed, the command's children ran on

**How it showed.** An independent tester of the registry found it. The holder and its supervisor got SIGKILL together, as from `killall -9 tideline`. A loop that the command had started went on beside the next holder's. The guarantees admitted this, but promise 43 doesn't.

**Cause.** Only the command itself dies with its parent, and the fuses go out with the supervisor.

**Fix.** The supervisor keeps a pair of sockets for each of the command's groups, whose closing has the kernel kill that group. At a terminal the command shares the holder's job with others, so each of its processes there has one.

**Test.** `TestTheKernelEndsACommandWhoseHolderAndSupervisorAreKilledTogether` (slow). With the tester's script the loop now ends.

**Cost.** Two descriptors for each, as far as [the limit allows](supervisor-short-of-descriptors-or-ports.md). The supervisor looks for new ones once a second, so [one that it has not seen](group-unseen-by-a-starved-supervisor.md) still escapes.
