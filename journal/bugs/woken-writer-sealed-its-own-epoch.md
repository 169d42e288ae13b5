# A writer that woke beside a silent follower sealed its own epoch

**Found by** a story that began to fail when the epoch store's messages changed. It had failed with a fifth of the other seeds all along.

**How it showed.** One follower was silent, and the writer stalled for 250 ms. Within 2 ms of waking it sealed the epoch, and opened another with the same replicas.

**Cause.** It first read its other follower's old heartbeats, which said that it was unheard. A review that came before the next heartbeat found no follower.

**Fix.** For 60 ms after a long pause of its own, a writer replaces no follower as failed (`shardlog/policy.go`).

**Cost.** If both followers have really failed during the pause, the recovery begins at the next sweep after that.

**Test.** `TestAWriterThatStallsWhileAFollowerIsSilentKeepsItsEpoch`.
