# A lock's healthy command is stopped if other programs take the local ports

**Open.** Rank 330: If other programs take all the local ports, `register --if-absent` can stop a healthy command.

**How it shows.** An independent tester of [a fix](supervisor-short-of-descriptors-or-ports.md) found it. Other programs took every local port of 127.0.0.1, and a command with 300 process groups and a TTL of 2 s was killed, though its lease was renewed. A command with one group is stopped only if the second address has no port either. The lock is not broken.

**Cause.** Each renewal needs a new port for each group's fuse, and [no command runs without one](fuse-that-relies-on-the-ttl.md). A search for a port that fails takes milliseconds, so hundreds of them outlast the old fuses.

**What was tried.** Trying the second address first mended the tester's case. It was not kept, since it moves every fuse, and was not run against the firewall rules that fuses must survive.

**Test.** `TestAFuseIsLitThoughAnotherProgramHasEveryPortOfEveryAddress` (slow) is expected to fail. It has the case with no port at all.
