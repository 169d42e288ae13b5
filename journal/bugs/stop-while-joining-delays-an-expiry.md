# A node that is stopped as it joins passes for a crashed one

**Open.** Rank 375: If a new node is stopped within about 0.1 s of joining, leases that die then or in the next 20 s can expire `--away-after` late. They are marked unheard on time. Start that node again, or remove it.

**Found by** the simulator, seed 945006970, which fails alike at 242724a3. A fourth node was told to stop 11 ms after its admission, and the writer held a dead lease for `absent_node`. It was not tried on real nodes.

**Cause.** The others list the node as a member before it has a map. Without one it has nothing to hand over, so it exits at once (`Node.Left`), and sends no heartbeat that says it is leaving. The others take that for a crash. The checker is right: the guarantees allow this hold only for a node that was not stopped cleanly.

**How long.** In a story, a lease with a TTL of 1 s was marked after 1.8 s and expired after 303 s. When the node was started again or removed, it expired 3 s later. A stop 80 ms after the admission held it, and one after 120 ms did not.

**What was tried.** No fix: it was found after the round's last change to the protocol. A node that has asked to join could wait for its map, up to `LeaveLimit`, and then leave as any member does.

**Test.** `TestANodeThatIsStoppedAsItJoinsDelaysNoExpiry` is expected to fail. `TestANodeThatIsStoppedSoonAfterItJoinedDelaysNoExpiry` is its control.
