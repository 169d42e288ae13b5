# A lock's healthy command was stopped if other programs took the local ports

**Fixed.** Once the kernel has had no port for a fuse, all later ones share port 65535, or the next below that is free, each at its own address in 127.84.0.0/16.

**How it showed.** An independent tester of [a fix](supervisor-short-of-descriptors-or-ports.md) found it. Other programs took every local port of 127.0.0.1, and a command with 300 process groups and a TTL of 2 s was killed, though its lease was renewed.

**Cause.** Each renewal needed a new port for each group's fuse, and [no command runs without one](fuse-that-relies-on-the-ttl.md). A search for a port that fails takes milliseconds, so hundreds of them outlasted the old fuses.

**Cost.** While such a lock is held, no server can listen on that port of all addresses. So fuses don't share it from the start.

**Tests.** `TestAFuseIsLitThoughAnotherProgramHasEveryPortOfEveryAddress` and `TestAFirewallDoesNotBlowAFuseOnTheSharedPort` (slow).
