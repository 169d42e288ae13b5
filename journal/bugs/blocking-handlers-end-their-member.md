# Handlers that blocked for 70 ms ended their member every 10 s

**Found by** an independent test of other systems' bug reports.

**How it showed.** A Python and a Node.js member worked off 31 streams, and each lost its lease four or five times in 55 s. A task of 25 s never finished.

**Cause.** All 32 handlers ran in every turn of the loop, which so took 2.2 s. An `Acknowledge` takes several turns, and its time limit allowed for none. The thread that keeps a slow loop's leases knew no members.

**Fix.** It has four parts.

- Handlers begin for only 10 ms of a turn, and the rest wait in line. That alone mends this case, but not handlers that block after an await, or other slow work.
- Once the loop is slow, the thread renews members too, by an `Acknowledge` that names no batch. As with a lease, it needs one turn of the program's loop for each. Node.js shares the answer through memory, so reading it takes no turn.
- A member's time limits add the loop's recent lag, and one that has run out during a block is no reason to leave the node.
- An idle member acknowledges after an eighth of the TTL, in place of a quarter. An answer may be valid for only two thirds, and that must outlast a block of half.

**Cost.** An idle member makes up to twice as many calls. One on a slow loop has the thread's connections.

**Tests.** "handlers that block do not add up in one turn" and "a thread keeps the lease of a member whose loop is slow", in each package's own tests.
