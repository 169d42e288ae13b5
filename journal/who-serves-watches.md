# Who serves watches: the writer or its followers

Every replica applies the log, so any of them can serve a watch. The writer hears of a
commit first. Followers have no requests to answer for that shard, so moving watches to them
might spare the writer. We measured three ways:

- **The writer**, which is the default.
- **Followers**, with `WatchOptions.Follower`. They learn of a commit with the shard's next
  record, or at the next 10 ms tick (`tellCommits` in `shardlog/commit.go`).
- **Followers told at once**, in case the tick was all that held them back. Commit `e79326d`
  tells them at every flush, and the next one takes that out.

Relaying by any node exists, as the gateway and the tunnel, but was not part of this comparison.

## Measured

`9ff3ff3` and `e79326d`, in turn, three runs of each way. Five nodes and all the clients shared
one 32-core virtual machine: 75,000 appends/s, 10,000 watchers, 100,000 deliveries/s.

```
jq '.warmup="8s" | .duration="12s" | .seed=1' workloads/harborline.json > all.json
tideline bench all.json --scale 0.5
tideline bench all.json --scale 0.5 --followers
```

No run had a violation, a missing delivery or a lost lease. But the machine's host was busy.
"Starved" is how long its CPUs waited for the host in all; one figure covers a round's first two runs.

| round | served by | append p99, ms | delivery p99, ms | difference | server cores | starved, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | the writer | 14.4 | 15.2 | 0.8 | 11.4 | 23 |
| 1 | followers | 11.6 | 17.2 | 5.6 | 11.2 | |
| 1 | followers told at once | 14.9 | 17.8 | 2.9 | 10.8 | 34 |
| 2 | the writer | 24.0 | 24.6 | 0.6 | 9.8 | 261 |
| 2 | followers | 38.7 | 47.7 | 9.0 | 9.7 | |
| 2 | followers told at once | 31.0 | 36.4 | 5.4 | 11.0 | 46 |
| 3 | the writer | 44.1 | 45.2 | 1.1 | 10.0 | 183 |
| 3 | followers | 40.6 | 49.7 | 9.1 | 10.1 | |
| 3 | followers told at once | 20.3 | 24.4 | 4.1 | 11.4 | 50 |

## What it says

The waits themselves can't rank the three: the writer's alone vary threefold from round to
round. What holds steady is the difference within a run, between the p99 of delivery and
that of the acknowledgement. It is about 1 ms from the writer, 6 to 9 ms from followers, and 3 to
5 ms from followers told at once. Three quieter runs from the writer, made for
[renewals.md](renewals.md), gave 1.1, 1.1 and 0.8 ms.

So the tick is about half of the followers' handicap. The rest is presumably the extra hop.

Followers saved no CPU that we could see: in each round they were within 0.3 cores of the
writer. With 256 shards on five nodes, every node is a writer of some and a follower of others, so
the work only changes places. What telling at once costs is unknown, since those runs were starved
differently from the others.

The writer stays the default, and the tick stays: with watches on the writer, nobody is
waiting for the extra messages. Followers remain an option for what this workload lacks, a
single shard with more watchers than its writer can feed. That case was not measured.
