# One lost message in a change of writer starts every TTL of the shard afresh

**Open.** Rank 336: If one message is lost as a writer hands over, that shard's dead leases get another TTL.

**How it shows.** An independent review of the documents found it, in the simulator. A lease of 10 s is dead. After 5 s its writer is stopped, or its disk fills, and the one message with its timers is lost. The lease is then still listed 2 s after its TTL. With the message, it goes on time. Promise 40 has no excuse for that in a planned stop. For a full disk, the guarantees gained one after a seed had failed.

**Cause.** The old writer sends its timers once, and forgets them (`passOnLeases` in `node/leases.go`). Without them, the new one must give each lease a whole TTL. That loses no live lease.

**What was tried.** No fix. The old writer could send them until they are acknowledged, and a stop would then wait for that.

**Tests.** `TestADeadLeaseGoesOnTimeThoughAStoppingWritersTimersAreLost` and `TestADeadLeaseGoesOnTimeThoughAFullWritersTimersAreLost` are expected to fail.
