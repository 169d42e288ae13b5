# A planned handover without waiting for the epoch store

## The problem

A planned stop, a node's return and a rebalance used the steps of a failover: seal, then close through Raft.
At peak each shard was down for 23 to 29 ms (median, up to 61), of which Raft took 16 to 20. A stop and return of one node in five changes about 360 epochs, so the longest wait is the worst of 360 Raft commits.

## Options

| option | verdict |
| --- | --- |
| Keep sealing, and make Raft quicker | Done too, [for failovers](takeover.md). It leaves one or two syncs and four hops on the path, and an election if the stopping node leads. |
| Commit the next replicas beforehand, and end the epoch with a replicated last record | The first sketch. The record turned out to be needless. |
| **Commit the next replicas beforehand, and end the epoch at the writer's last commit** | Chosen. |
| Let a follower begin the next epoch too, so that failovers skip Raft | [Rejected](takeover.md#leaving-raft-out), and [built later](agreed-takeover.md). |

Once a writer has stopped numbering and all of its records are committed, every recovery must choose the same end: it can't drop a committed record, and there is no later one.
With the replicas fixed by the plan, the next segment is the same whoever closes the epoch. So there is no new kind of record, `ChooseEnd` is unchanged, and nothing has to be synced for the handover itself.

Nodes keep the handover in memory, as a map that is ahead of Raft's. We chose that over a second notion of the open epoch, since routes, reads, repair and leases all read the map.

**Latecomers are redirected, not forwarded.** They park at the old writer during the drain, and then get `MOVED` with the new route. That is three hops to an answer, as forwarding is, and a producer's later writes can't overtake them.
Forwarding would spare a busy client one turn. We didn't build or measure it.

**Sealing by the writer stays** for a writer that can't commit, a drain of over 200 ms, a close that skips offsets, and a cluster that is not yet upgraded.

## What the model says

`lab/model/recovery` was changed first. Plans may arrive at any time, with any replicas, and recoveries, restarts and bad disks race the handover. All searches are safe.

| nodes | epochs | appends | bad disks | states |
| --- | --- | --- | --- | --- |
| 3 | 2 | 1 | 1 | 797,596 |
| 3 | 2 | 2 | 1 | 10,791,531 |
| 3 | 3 | 1 | 2 | 6,400,613 |
| 3 | 3 | 2 | 0 | 2,683,146 |
| 4 | 2 | 1 | 2 | 6,143,609 |

Its mutants show two rules that the sketch lacked:

- **No offset of the new epoch may be saved before the map has the close** (6f, 6g). A checkpoint's offset and a mark of progress name no epoch. After a restart of all nodes, a recovery took them for commits of the old epoch, and moved its end. So no checkpoint is saved meanwhile, and every proposal carries the node's unrecorded closes.
- **A node that has left the epoch answers its seal with the handover** (6h). It has forgotten its tail, so with a damaged disk its answer counted as certain and hid a record.

The model leaves out a rebuilt epoch store. There the survivors pass on their handovers with their status, and the new history has them for good. An abandoned epoch that still has a plan always ends on a guess.

## What it gains

In the simulator, with Raft's messages 20 ms late, the longest wait through a stop and a return is 3.2 ms, against 63 with sealing (`make heuristics NAMES=planned-handover`).

With five simulated nodes, 60 shards, 20 clients and syncs of up to 5 ms, the calm longest wait is 6.4 ms. Through a stop or a return it is 6.3 to 6.6, against 11.5 to 15.1 with sealing.

**On real processes the shards are down for less, but we couldn't show a shorter longest wait.** These are `workloads/planned.json` at scale 0.01, in turn, on four cores and the disk of a machine that was heavily loaded by other work. A shard's time is the old writer's, from its seal or drain until it has the next epoch.

| ms, in three runs | sealing | handover |
| --- | --- | --- |
| a shard's time: median | 16.3, 9.3, 8.3 | 0.1, 0.1, 0.1 |
| 90th percentile | 39, 21, 17 | 0.8, 0.7, 1.4 |
| longest | 67, 32, 26 | 26, 38, 22 |
| longest wait of an append | 133, 45, 40 | 68, 81, 67 |
| calm p99.9 | 39, 27, 14 | 34, 58, 20 |

At that scale most shards have nothing in flight to drain. At scale 0.05, with logs in memory, the longest waits were 171 to 192 against 181 to 213. The four cores were then full while replicas moved.
Our guess is the rush: all other nodes together move about 120 replicas a second to or from the one node, and each brings a checkpoint and repair. That pace is unchanged. Taking up maps and Raft's flushes were under 3% of the profile.

## What it costs

- Two Raft entries for each change in place of one, and a message to every member.
- A plan can't be withdrawn. If the writer that it names dies between the plan and the handover, the shard needs two recoveries in a row.

## What went wrong

- `tideline status` took two maps of one version for equal. It passed for a moment while a home had yet to hear of a handover, and lacked an epoch. An existing story caught it, and status now compares every node's epochs.
- Planning the replacement of a full follower only added a Raft commit to the time for which events are held back. That change seals, as before.
