# Bugs, and what found each

**A restarted node said it was ready while its shards were one failure from an outage.** Found by the first run of
`TestWriterKilledFrozenAndCutOffThenAllKilled`. A node was killed and was back in 0.2 s. Where it had been a follower, the
epoch still named its old boot, because the writer waited 500 ms before replacing any follower. The node reported ready, the
test froze the next writer, and two shards waited for that writer for good: rule 8 can't take a restarted replica's word. That
wait is correct, but a rolling restart gated on readiness would have walked into it. Now a writer replaces a restarted follower
as soon as it hears it, and a node is not ready while an open epoch names an earlier boot of it. The test is unchanged.

**The injector counted a node as frozen before it was.** Found by `make chaos`, seed 104, as a breach of P4d: an append that was
sent 23 ms after a node was paused was acknowledged, by its successor, at a position in the paused node's epoch. The machine's
load average was about 200, and SIGSTOP stops a process only once one of its threads is scheduled to take it. Under the same
load, a node made further write calls after 39 of 200 signals, and up to 61 ms passed before all its threads were seen stopped.
So this was the test's mistake, not the node's. `Pause` now returns only when every thread is stopped. The check is unchanged.

**With slow disks, the epoch store never elected a leader.** Found by `make chaos`, seed 119, on a starved machine: two of three
voters were up for 6 s, and then for 7 s, with no leader, and a quarter of the appends timed out. The logs didn't say why, so
the two suspects were each turned into a case of `TestSlowDisksStillFailOver`, and both hung. With syncs of 400 ms, voters stood
again every 150 to 300 ms, sooner than a vote can be synced, and cut every election short. With syncs of 1.1 s, every node
called its own disk stuck, and none would lead or write. Now the time given to a vote doubles, and stretches while the node's
own sync is under way; and a stuck disk is avoided only while the others could do without it.
