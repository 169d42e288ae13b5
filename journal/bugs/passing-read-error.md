# One read that failed threw a sound Raft log away, and two the identity.

**How it showed.** An independent review failed each read of a start in turn, once. At 21 of them the node began an empty Raft log, and stayed so when the disk was well again. Two failed reads in a row made it a new member. Shared storage fails under every node at once, and no command brings back a cluster whose nodes have all done so.
After a failed read by the scrub, a power cut at any of 16 syncs of the cure left an empty log too.

**Cause.** [The fix for unreadable files](unreadable-files.md) took the first error for damage, and cured it at once. The scrub's cure set the log aside before it wrote another.

**Fix.**
- Before the Raft log or the identity is given up, the node writes a small file, reads it back from the device, and tries again. If it can't read that either, it stops, and has changed nothing.
- A Raft log that a start can't read stays where it is until the first save, which comes only once a member has given the node the map. If no node could read its log, the next start tries again.
- The scrub's cure opens the log again, and replaces its items in one write. Only a log that still can't be opened is set aside.

**Tests.** `TestReadsThatFailForAWhileAtTheStartCostNoIdentityOrRaftLog`, `TestARaftLogThatCouldNotBeReadIsKeptUntilThereIsAnother` and `TestAPowerCutAfterTheScrubFailedToReadCostsNoRaftItem`.

**Another way in.** A second independent review failed one read in one of Pebble's compactions. The next save set the log aside, and a power cut at any of 18 syncs left it empty.
That save now opens the log again, as the scrub's cure does. `TestAPowerCutAfterACompactionFailedToReadCostsNoRaftItem` shows it.
If a compaction fails again in the same boot the log is set aside, [once there is another](second-failed-compaction.md), since the damage may lie where only a compaction reads (`TestARaftLogWhoseCompactionsKeepFailingIsSetAside`).

**A flaky test.** The scrub's test failed once in 60 runs. Its one failed read had gone to a scrub that overlapped a save, and so proved nothing. With a pause of up to 3 ms before the save, that happened 19 times in at most 200 runs.
Reads now fail until the damage is noted. It passed 200 runs with the pause, wants the same, and still fails without the fix.

**Cost.** A node that can read nothing stops, where it would have become a new member. Promises 53 (damage is repaired from a peer) and 3 (nothing saved is lost) conflict there, since it can't tell a dead disk from a fault under every node. It keeps 3. Storage that fails for both identities, works for the test, and fails for both again is still believed.
