# A node times a bounded sample of its requests by stage

## The problem

An independent test tried Tideline as a new operator would. It had one histogram, of commits, and nothing that timed a request or a delivery. A group's lag counted running tasks, so one healthy task of 15 minutes fired an alert.

## Timing requests

| question | chosen | the other way |
| --- | --- | --- |
| Which requests? | All while they are few, and about 200 a second of each kind beyond that. Each is weighted by how many it stands for. | [The bench's](stamps.md) every 64th offset gives a quiet cluster almost no samples, and reads have no offset. The first after each tick, as for `commit_wait_seconds`, favours the request that ends a pause. |
| Where? | In the node's turns, at the points of the bench's stamps, in plain counters. | Its sink is called from the disk's and the sockets' threads too, and would need a lock. So a socket's queue is not timed. |
| Which line is logged? | One in 10 s for each kind, about the stage that took most of all slow requests' time. | The slowest request alone may be a failover's, and hide a slow disk. |
| Whose backfill? | A line in the log, by a majority vote over bytes. | A label for each tenant has no small bound. |

Only the chosen ways were built.

**The cost** is the share of profile samples under package `latency`, one run each, on busy cores. It leaves out the scrape, and in `perf` a few inlined checks.

| load | share |
| --- | --- |
| `bench workloads/calm.json --no-stamps`, cut to 25 s, at scale 0.02 | 0.35% of the nodes' CPU |
| the same at scale 0.1 | 0.40% |
| `lab/hotpath`, calm | 0.32% of the process, whose nodes' timed stages are about half |

The first version kept the uncommitted samples in a list for each shard. That cost 0.70% in `lab/hotpath`, of which 0.48% was in `Stamp`, probably a cache miss for each batch. One short list for all shards made that 0.12%. `lab/hotpath` still reports no allocation for an append.

**A wrong guess:** that the stages would name every cause. On three nodes, for 13 s each:

| fault | the mean append | what showed it |
| --- | --- | --- |
| All disks 80 ms slower | 129 ms, over nine tenths of it `disk` | The stages, and the log |
| One disk 80 ms slower | under 2 ms | That node's mean sync: 65 ms against 0.6 |
| One node loses 5% of its packets | 1.6 ms | 4.4 to 4.9% resent on its links, and none on the other |
| A hot stream | 2.9 ms at its writer | 52,000 events a second against 260 |
| A backfill | 1.6 ms | 141 MB/s in `bulk_bytes_total`, and the log |

A quorum hides one bad node, and a lossy one gives up its shards. So [the guide](../docs/monitoring.md#why-is-it-slow) has the operator check each cause's own sign, whatever the stages say. Losses between a client and a node still don't show.

## Waiting and running

Leaving running streams out of the wait would silence the alert for a busy stream that is an hour behind, since it always runs. Counting the events behind a running one would fire it for a long task that is sent a signal. So a running stream with more events counts as long as its first event waited before it began. A failing one counts its whole age.

A new writer doesn't know when a handler began, so after a failover such a stream counts the time that it had run as a wait. A handler that hangs no longer looks like lag, and has an alert of its own.

## Traces

The clients have two hooks and no dependency. Headers are part of what an idempotency key stands for, so a repeat from another span would be refused. Leaving `traceparent` out of that hash would make nodes of two releases disagree about a key. So a keyed append gets no headers from the hook.

Grafana itself was not run. Each query of the dashboard is run against Prometheus and a real cluster.
