# `confirm-recovery` said that the state was served before the doubts had begun

**Fixed.** It waits for every shard to serve. If some do not, it confirms the others and fails.

**How it showed.** An independent test of recoveries ran it straight after `accept-loss`, with 256 shards. It succeeded, and values and locks were refused afterwards.

**Cause.** A doubt begins at its shard's fork, which came after the map that was confirmed.

**Cost.** Up to 5 s, if a shard is down.

**Test.** `TestLosingEveryCopyIsReportedUntilAccepted`.
