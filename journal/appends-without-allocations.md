# Appends without allocations

## The problem

The servers spent 29 µs of user time and 21 allocations (4.8 KB) on an append, where the floor spends 4 µs. The aims were 2 allocations, 12 µs, three times the pipelined capacity and 2.5 times one hot shard's.
**The allocations went, and most of the time stayed.** The aims for time and capacity are missed.

## The roofline

Take an event of 400 bytes. Our code must copy it about 12 times: once from the socket's buffer, into two envelopes, out of two, into three disk batches and into 3.9 deliveries. At 10 GB/s that is 0.5 µs, and the checksums add as much.
It must also touch about 20 cache lines that nothing else has touched lately: the producer's entry and the index's end on three replicas, and each watcher's subscription, session and connection. At 100 ns each, one after another, that is 2 µs.
So about 3 µs is possible, and waiting for memory is most of it. These are estimates: the virtual machines have no hardware counters.

## What each step gave

`lab/hotpath` runs three nodes on one thread, with real codecs and storage. Each cell is allocations and bytes for one append, over all three. Its calm shape has appends and deliveries, and no registry.

| step | calm | pipelined | one hot shard |
| --- | --- | --- | --- |
| before | 22; 5,650 | 10; 3,940 | 8; 4,350 |
| Lists of records live in the envelope or the appender, envelopes are recycled, the window is a ring | 15; 4,620 | 9; 3,520 | 8; 3,780 |
| A reply is data, and `dedup` has rings and one entry for each active producer | 14; 4,450 | 7; 3,190 | 7; 3,270 |
| Requests are pooled; records, acknowledgements and deliveries are cut from slabs (`flat`) | 1; 2,300 | under 1; 1,840 | under 1; 1,910 |

The time of each step by itself is not known. The machine was shared, and the same binary varied by more than any step gave.

All the steps together, on a 32-core virtual machine whose host was busy, in three alternate runs:

| | before | after |
| --- | --- | --- |
| `lab/hotpath`, calm, µs | 25.4, 20.8, 24.8 | 21.2, 22.7, 20.9 |
| `lab/hotpath`, pipelined, µs | 12.7, 10.7, 10.1 | 9.3, 9.3, 8.9 |

Real nodes with thin clients, on such a machine when its host was quiet, also in three alternate runs. Calm runs measured 5 s of `workloads/failover.json` under `tideline-floor`, and the others 3 s of `workloads/capacity`.
**"After" also has the socket threads and the quicker failover**, so this table doesn't show these steps alone. The socket threads by themselves had taken 2.4 more cores, and given 12% more pipelined appends, in single runs.

| | before | after | aim |
| --- | --- | --- | --- |
| allocations for each append | 21.9, 22.4, 22.4 | 2.7, 2.7, 2.7 | 2 |
| server cores (the floor takes 4.7) | 10.8, 10.4, 10.1 | 11.6, 11.8, 11.6 | 6.6 |
| user time for each append, sampled each second | about 35 µs | about 35 µs | 12 |
| pipelined, thousands a second | 508, 509, 500 | 612, 637, 740 | 3 times |
| one hot shard, pipelined | 372, 381, 361 | 503, 457, 483 | 2.5 times |

By a profile at a smaller scale, the allocations that remain are renewals (about eight each), registrations, sweeps, heartbeats and one copy of each envelope that has records.

## What failed, and wrong guesses

- **Allocations were not the cost.** Removing 21 of 22 saved about a seventh of the time, and the calm runs overlap. The rest of a turn is a flat profile of first touches: the dedup slot, the record's header, the shard's history index and hub, the subscription and the session. The dedup slot is the largest, at about a seventh.
- **Software prefetching gave nothing that could be measured.** An assembly `PREFETCHT0` asked for the records and dedup slots that an envelope would commit, in two passes over its shards, and for the next pooled request. In the real nodes' profile the dedup slot then took under 2% of a turn, but the prefetching itself took about a tenth. Calm turns were 12.4, 14.1 and 11.8 µs with it, against 13.1, 14.3 and 13.1. Pipelined ones were 6.8, 5.8 and 5.0 against 5.8, 5.6 and 5.5. The commit "shardlog: try prefetching" has the code, and the next one removes it.
- **Interning senders' addresses with `unique.Make`** parked the protocol's thread for 3.5 ms at the end of every collection. A list of the last 16 replaced it.
- **Heartbeats drained the pool of envelopes.** Those with any message of the codec were not recycled, and took their grown lists with them. Half of a real node's allocations were lists that grew again. `lab/hotpath` hid that among its many more appends for each envelope.
- **One buffer for envelope, disk and window was not built.** A node's shards have different followers, so an envelope is never the disk's batch. Gathering records into both envelopes costs 0.1 to 0.3 µs for each append, which is the most that it could save there. The log's format is unchanged.

## Shared memory and its bounds

| who could keep a large buffer alive by a small piece | what prevents it |
| --- | --- |
| a shard that can't commit, or waits for a follower | Its window copies the records that outlast two trims. A shard with over 16,384 of them in one trim is left alone, to keep the turn short. |
| a read from the window | It gets copies. |
| a client that doesn't read | The poller encodes its deliveries once the socket is full. |
| the gateway, a forwarded watch, a consumer group | `Delivery.Response` copies each record once, for all of them. |
| an idle node's slabs | Each sweep lets go of those that point to records. |

The pool has since gone: see [prefetching](prefetching.md). A pooled request's buffer is at most twice its size, or 128 bytes. It is recycled only when its events have been copied into records, so a path that keeps a request is safe without knowing of the pool.

## What to try next

The protocol's thread is still the cap, and applying records is about two fifths of it. Followers do most of that, for state that they need only in a failover or for their own watchers. Applying on another thread, or a loop for each group of shards, would divide it. Four independent loops doubled the pipelined capacity in an earlier trial.
