# A prefix has one subscription to each node

## The problem

A watch of a prefix was one subscription for each shard, each with its own request, window and progress mark.
At 4,096 shards, 300 nearly idle watchers cost 15 MB/s, and sending marks was 38% of a node's profile.
The window was divided among the shards, so a busy stream under a prefix would have had 16 KiB for each round trip.
Over gRPC every event carried an offset for every shard: 0.8 KB at 256 shards, and 5.9 KB at 4,096.

## Options for the subscription

| option | verdict |
| --- | --- |
| Keep an id for each shard, and only pack requests and marks together | Not built. The window stays divided, and a forwarder must unpack every message to keep its table of requests. |
| One subscription whose shards the node chooses: all that it writes | Not built. When a shard arrives, the node doesn't know the watcher's cursor in it. |
| One subscription, made afresh whenever the node's shards change | Not built. A failover would interrupt the four fifths of the shards that didn't move, and a rebalance would cost shards times moves. |
| **One subscription with a part for each shard. Shards that move get another** | Chosen. More than four at a node are merged within 2 s. |

A part is an ordinary subscription in its shard's hub, so parking, the read index, catching up and resyncs needed no second version.
The parts share their credit. A read reserves credit while it is under way, since otherwise every shard of a resumed watch would read a page on the same credit.
One mark has a byte for each idle shard. A shard that is behind, stale or holds expiry for another reason gets its own, so it makes no other seem so.

The first answer is still one message for each shard, and the Go client still yields a `Progress` for each.

## Measured

300 watchers of a prefix on 4,096 shards and five nodes, with 1,000 appends a second. Three alternating runs on one 32-thread machine:

| | before | after |
| --- | --- | --- |
| servers' cores | 6.8, 6.0, 6.4 | 3.5, 3.2, 3.7 |
| clients' cores | 11.6, 6.5, 5.2 | 3.2, 3.3, 4.5 |
| servers' memory, GB | 3.0, 3.2, 3.2 | 2.3, 2.3, 2.2 |

The later commit also has socket threads and other changes. This change alone was run only on two shared cores, with 150 watchers of 1,024 shards:
the servers went from 0.53 to 0.60 cores to 0.50 to 0.51. That is within the noise, since one watcher took 0.58.

## Options for the cursor

An exact cursor needs an offset for each shard, so no short one can stand alone.

| option | verdict |
| --- | --- |
| A time, with everything before it delivered | Resuming repeats events, and no shard can seek by time. |
| A handle to a cursor that the node keeps | It would not work on another node. |
| A whole cursor now and then, and none between | A caller that stores an empty one starts at "now" next time, and skips events in silence. |
| **A whole cursor now and then, and between them a step to add to it** | Chosen. It is exact at every event, and a step alone is refused. |

A caller asks for steps with `short_cursors`. They can't be the default: released callers store each event's cursor, and so does a browser's `EventSource`.
In `place`'s test of 256 shards, they take under 20 bytes an event, the whole ones included.
