# A namespace is a prefix with a floor in each shard, and its writers keep its limits alone

## The problem

There was one retention, fixed at the founding, and a tenant owned nothing. One could [fill the disks](bugs/one-tenant-fills-the-disks.md) or take all the throughput. Under `--max-bytes`, [a list of authors](limit-and-tenants.md) kept one from erasing another's history, at the price of a wait for the map before a tenant's first write.

## Where the floors are

| option | why not |
| --- | --- |
| Shards of its own for each namespace, as a Kafka topic has partitions | A stream would move when a namespace is set over it, and every client would need the table to route. |
| A record in each shard's log, like the deletion of a prefix | The writer would date it by its own copy of the map, which may be stale, and so drop events early. A home that is no replica would learn of it only through a checkpoint. |
| **The map** | Chosen. Every node has it, the marks are dated as they are committed, and a full disk can't stop a trim. It costs an offset for each namespace in each shard, so there are at most 256. |

One list of marks serves all retentions. A mark goes when its neighbours are within a sixteenth of the next retention that will reach it, and within half of its age. The second rule is for a retention that is shortened later.

There are three traps, which `shardmap/namespaces_test.go` covers:

- The age's step follows the shortest retention. A step that was proposed before a namespace was removed, and committed after, would have counted 30 s for a wait of 250 ms. The command now says how long it waited.
- When the step shrinks, the old marks need the old step's slack.
- A removed namespace can't simply leave the table. Its floor and the enclosing one differ, so merging them loses events or brings trimmed ones back. It stays, with the enclosing retention, until they meet.

## Quotas and rates

A namespace's streams are on every writer, and the protocol thread has no time to ask anyone. So each writer decides from two numbers, and reports to the epoch store's leader five times a second.

| choice | instead of | why |
| --- | --- | --- |
| Reports beside Raft | A flag "full" in the map | A flag can't say how much is left, so every namespace would overshoot by a report's worth. With the remainder, one stream is refused at the very append that doesn't fit. |
| Through the leader | Between all writers | A large cluster has links only between partners. Without a leader each writer keeps its last share, and counts its own bytes. |
| Refusing beyond the rate | Delaying, as Kafka does | A client has one queue for each shard. A delayed append would hold up its registrations and its other namespaces, and in a cluster without tokens every gRPC and HTTP caller's. |
| Shares by how empty each writer's bucket is | By measured demand | A caller that retries in a loop has unbounded demand, and would take the whole rate from the namespace's quiet streams. |
| Trimming by age across shards | The same fraction of each shard | That would cut the start off the newest stream while the oldest kept its end. |

`BenchmarkTake` has what an append pays for all of this, hot streams included, on one core of a busy virtual machine: 6 to 9 ns with one namespace, 46 to 52 with ten, and 49 to 73 with 256. It allocates nothing.

We also ran three real nodes on three shared cores, with 256 shards, 256 namespaces and 8,000 appends a second of 450 bytes, and killed and restarted one node. A quarter of the load went to each of three namespaces:

| limit | result, in each of several runs |
| --- | --- |
| 5 MB, refuse | stopped at 5.07 to 5.18 MB, and took nothing more through the failover |
| 5 MB, trim | held 4.9 to 6.2 MB |
| 1,000 events a second | took 970 to 1,020 when calm. Each node begins with a full bucket, so it was up to 1,400 after the restart, and 2,000 in the first seconds |

At first each report measured every namespace in every shard. That was 4.4% of a core, in turns of about 9 ms. Namespaces now take turns, which is 0.9%. Each replica's count of an event also found its namespace by a linear search, and now shares the binary one.

Random seeds crashed a node in 4 of 800: the meter went by the table's revision, which doesn't change when a removed namespace finally leaves.

### Counts that are too high

An independent review found that a quota trimmed events that fitted. A count keeps the bytes of a deleted stream, or of one that a nested namespace has taken, until the disk has been measured again. The trim didn't wait for that. A follower never measures, so after a failover the count had every stream that was ever deleted.

Waiting for a count that is current would stop all trimming in a namespace that deletes streams all the time. So a ladder has what its shard held at the start of a measurement, and that start must come after the namespace was first taken to be over. Shards are measured at different moments, so a deletion in one and an append in another within that time can still add up to too much.

## `--max-bytes`

The list of authors is gone. The limit drops records only while the default namespace is alone, and a cluster with tokens must ask for that with `--when-full trim`. Our first test for "has tokens" was whether any serial had been issued. A recovery skips serials, so random seeds found clusters that refused events after one.
