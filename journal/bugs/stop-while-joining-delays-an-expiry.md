# A node that was stopped as it joined passed for a crashed one

**How it showed.** The simulator, seed 945006970, which failed alike at 242724a3. A fourth node was told to stop 11 ms after its admission, and the writer held a dead lease for `absent_node`. In a story, a lease with a TTL of 1 s was marked after 1.8 s and expired after 303 s.

**Cause.** The others list the node as a member before it has a map. Without one it had nothing to hand over, so it exited at once (`Node.Left`), and sent no heartbeat that said it was leaving. The others took that for a crash.

Waiting for the map was not enough: 2 of 96 stories still failed. There the node had said that it was leaving, but had run for less than a sweep. So the writer's roll never had it present, another node's date for the same absence was later than the writer's own, and that passed for a second run after the stop.

**Fix.** A new node that is told to stop asks to join no more, and waits for its map until 1 s after it last asked. Once it has the map it stays for three sweeps, and leaves as any member does. The roll, which decides which leases are held, is unchanged. Of 468 stories that stop a node from 0 to 350 ms after its start, none fails.

**Cost.** A node that is joining takes up to 1.3 s longer to stop. If its admission is committed over 1 s after it last asked, as in a cluster without a quorum, it is gone by then, and counts as crashed: start it again, or remove it.

**Tests.** `TestANodeThatIsStoppedAsItJoinsDelaysNoExpiry` fails without either half. `TestANewNodeThatCannotBeAdmittedStopsSoon` guards the bound.
