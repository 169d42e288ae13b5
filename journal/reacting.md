# A reaction that is no worse than the fault

## The problem

[The first rule of health](limping.md) was tuned on one quiet machine, for minutes. An independent review ran it on others:

- Five 4-core machines at Harborline's load collapsed with no fault, to waits of 14 to 26 s. Healthy nodes were relieved one after another.
- After two harmless stalls, a death on three nodes cost 3.5 s.
- Where every node stalled now and then, shards lacked a replica or a zone for over 80% of the time, and the map grew until it caused stalls itself.

Two ideas were wrong. We had said that an epoch change is cheap, and that every fault gets one response. Moving a writer is cheap. Dropping a copy, idling a machine and keeping an epoch for a day are not.

We first made the harm [visible in the simulator](sweep.md). There the rule runs beside a control that reacts only to a second of silence, and its waits may be 1.25 times the control's. The old rule failed 31 of 39 cells.

## The rule now

| part | what it does |
| --- | --- |
| One view | `health.Judge` makes one immutable verdict on each member. Before, placement, the epoch store, leases and status each asked the detector their own questions. |
| Escapes | A silent, stuck or full node loses the shards that it writes, at once. So does the place of a follower, when nothing can be committed without replacing it. |
| Room and a budget | A slow node is relieved only if the others could carry its work, and only one in ten. |
| Writers, not copies | A silent follower keeps its place for 1.5 s, or 20 s without room. Zones come before any matter of health. |
| Damping by shard | A shard's probation doubles each time that it has to leave again, whatever drove it out. |
| A false alarm teaches | A node that stalls and comes back gets a longer timeout, of at most 360 ms. |

[Old epochs](old-epochs.md) and [status](what-status-counts.md) have entries of their own.

## How to tell that there is room

| measure | result |
| --- | --- |
| How long work waits for a turn | Our first attempt, which also relieved slow disks. It failed 16 of 39 cells. The wait doesn't predict room: it was 0.23 ms on simulated nodes that were 70% busy, 1.3 ms on one real machine where turns took 55% of the time, and 5 to 13 ms on virtual machines at 60 to 80%. |
| That, and the share of time spent in turns, grown by the shards that a node would inherit | Kept. There is room if most nodes would stay under 80%. |
| The same, as a mean over a second | It lagged. Just after load had jumped, the others seemed to have room, and nine nodes at 80% waited 1,132 ms against the control's 428. The share is now the larger of that mean and one over 150 ms: 441 against 420. |

We didn't use the machine's CPU time, since a node can't see how much of it it may have.

A slow disk now moves nothing. Two other replicas commit without it, even where it is the writer's, so the control showed no harm from one, and every move was a loss: 275 ms against 18 in one cell.

## Eager, or learning

We built both. The eager rule keeps the 60 ms timeout whatever has happened, since an alarm now moves only writers. It is commit c47f6a1, and 8faba9d removed it.

| | eager | learning |
| --- | --- | --- |
| `make sim-noisy`, an hour: epochs | 3,699 to 4,431 | 180 to 256 |
| appends that wait over 50 ms | 0.08 to 0.10% | 0.23 to 0.25% |
| a real crash at the end: median, worst | 66 to 94, 210 ms | about 327, 430 ms |
| the map, scaled to a day, before old epochs were packed | 42 to 50 MB | 2.0 to 2.9 MB |
| `make sweep`, the 21 cells with stalls: failed | 6, with waits of up to 1,103 ms | 6, with up to 845 ms |
| `noisy.json`, one run each: epoch changes | 2,037 | 665 |
| its longest wait | 194 ms | 303 ms |

**On a noisy cluster with room, the eager rule has the better waits,** and its real failover is several times faster. We chose learning because it makes a twentieth of the epochs, and does less harm on a cluster that is busy as well. It is a close call, and packing old epochs has since weakened the first reason.

Learning from the first stall made one harmless hiccup slow that node's real failover for minutes. So where there is room, it takes a second stall. That raised `noisy.json` from 665 to 916 epoch changes.

## What failed

- **No probation after a false alarm,** so that the shards come straight back. It was worse in 5 of 8 cells.
- **Always 360 ms when there is no room.** 4 of 9 cells still failed, and it would slow every real failover at peak.
- **Replacing a follower that had been left behind.** On the virtual machines a node that thawed was behind on every shard, so stand-ins were sent all of that state at the busiest moment. The longest waits were 4.4 to 10.8 s. It now keeps its place, and is re-seated. The simulator had not shown this, since its shards have little state.
- **Keeping a silent follower for 20 s everywhere.** An independent review of the new rule showed that a second failure in that time stopped shards which the old rule had saved. With room it is now 1.5 s. That review found five more cases, which are the stories in `second_fault_test.go`.

## Five busy machines

