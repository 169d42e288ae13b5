# One lost message in a change of writer starts every TTL of the shard afresh

**Fixed.** The old writer sends its timers again until the next one answers, and a node that is stopping waits up to 2 s for that (`node/handover.go`).

**How it shows.** An independent review of the documents found it, in the simulator. A lease of 10 s is dead. After 5 s its writer is stopped, or its disk fills, and the one message with its timers is lost. The lease is then still listed 2 s after its TTL. With the message, it goes on time. Promise 40 has no excuse for that in a planned stop. For a full disk, the guarantees gained one after a seed had failed.

**Cause.** The old writer sent its timers once, and forgot them. Without them, the new one must give each lease a whole TTL. That loses no live lease.

**Timers that come late.** They carry their age. The new writer counts it towards a lease's mark, as far as it has listened itself. It doesn't count it towards the expiry of a lease without a linger: a crowd is found only among silences younger than a TTL, so those holders could miss a hold that lost timers used to leave them.

**Tests.** `TestADeadLeaseGoesOnTimeThoughAStoppingWritersTimersAreLost` and `TestADeadLeaseGoesOnTimeThoughAFullWritersTimersAreLost`.
