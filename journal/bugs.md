# Bugs, and what found each

**A restarted node said it was ready while its shards were one failure from an outage.** Found by the first run of
`TestWriterKilledFrozenAndCutOffThenAllKilled`. A node was killed and was back in 0.2 s. Where it had been a follower, the
epoch still named its old boot, because the writer waited 500 ms before replacing any follower. The node reported ready, the
test froze the next writer, and two shards waited for that writer for good: rule 8 can't take a restarted replica's word. That
wait is correct, but a rolling restart gated on readiness would have walked into it. Now a writer replaces a restarted follower
as soon as it hears it, and a node is not ready while an open epoch names an earlier boot of it. The test is unchanged.
