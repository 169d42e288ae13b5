# Hedges, the planned handover and reused memory

An independent review of the new failover and append path. It looked for duplicates, wrong order, stale writers, false refusals, lost writes and skipped deliveries, and saw none.
It found [two guards that overlooked a planned epoch](../bugs/a-forgotten-handover-hides-a-replica.md), and the cause of [a missing warning about leases](../bugs/a-takeover-passes-for-a-handover.md). It fixed all three, and those fixes have had no second review.

## Read against the rules

| suspicion | why it doesn't happen |
| --- | --- |
| A write is called refused while its hedge is parked, or on a link that has broken. | The hedge stays a stray until it is answered, and a stray makes the write doubtful. |
| A hedge passes an earlier write, or lands after a later one. | It names the write before it. A sequence below the producer's last is never numbered. |
| A hedged renewal gives its holder too much time. | The lease counts from the sending of the attempt that was answered. |
| A watch that resumes without a read skips a record. | The table must cover every offset from the cursor to the applied one. A jump or a fork empties it, and the horizon is checked. |
| A candidate asks for votes before its sync, and crashes. | Raft counts its own vote only after the sync, and it sends no entry until then. |
| A map that is published during a save has an overwritten entry. | The log's last entry must be of the present term, so the log matches the leader's. |
| A handover and a recovery choose different ends. | The writer hands over only when every record that it numbered is committed. |
| Something appends during a drain. | Writes, expiries, marks, key ticks and groups all ask `Serving` first. |
| A status answer brings another history's handovers. | It is set aside before they are taken up. |
| One caller's bytes or name reach another's record. | A request is recycled only after its events were copied, and its name is never overwritten. The client encodes a request at once. A follower copies the list of an early run. |

## Tried in the simulator

- **Faults aimed inside handovers**, which random scenarios seldom hit: `TestFaultsThatStrikeInsideAHandover`. It has power cuts, kills, pauses, cuts, lost closes and one bad disk, under appends, conditions, renewals, look-ups and watches, with and without packs.
  500 seeds passed with old or empty disks, and 500 more with damage and a retention of 2 s added. It catches mutant 6d in 16 of 20 seeds. It misses 6f in 40, which rests on its own story.
- **Poisoned pools.** A build overwrote each recycled append, and decoded and recycled each envelope without forwarded requests. Of 600 random seeds, none gave a wrong answer.
  One failed L1, on top of 4bd1a0e4 (seed 156072470306). A node suspected another 0.3 s after they had stopped sharing a shard, and so held a lease's expiry. That matches what cf9f06a9 mends, but the seed plays differently with that commit, so it is not proved.
- 800 random seeds passed at 63f47380.

## Tried on real processes

Each run is one `tideline bench` on three shared cores, with its data in memory, so the waits mean nothing. None broke P1 to P5, and no race was reported.

| workload | scale | variants | code |
| --- | --- | --- | --- |
| failover.json | 0.03, 0.01 | plain, `--api grpc` | before the handover |
| rolling.json, shortened | 0.03 | `--secure` | before the handover |
| Six faults on four nodes, built with `-race` | about 0.005 | `--secure`, `--api grpc`, `--balancer --followers` | the handover as first written |
| failover.json | 0.02 | `--secure` | 8cbd5714 |
| rolling.json | 0.02, 0.01 | plain, and shortened with `--api grpc` | 8cbd5714 |
| A node stops, and 60 to 300 ms later the other four are killed or lose power, five times | 0.02 | `--pack-after=2s`, `--verify-copies` | 8cbd5714 |

## Not tried

- Backup, restore and `tideline recover` while a map is ahead of the epoch store. They were only reasoned about.
- Real packs of an epoch that the store lacks. On real processes the close is recorded long before anything is packed, so only the simulator's disk can have met that.
- Idempotency keys, fences and consumer groups under aimed faults. Only random scenarios had them.
- The race detector on the later changes to `peer/recycle.go`, and any run at full load, where more socket threads run.
- `isRevived` in `epochstore/history.go`, and the proof after a crash. One reading found nothing, and no story was written.
