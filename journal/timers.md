# Durable timers

## The problem

A workflow that sleeps could only hold its handler, and with it a slot and its stream. A review tried two ways with 20,000 timers, of which a tenth were cancelled near their time.

| | lost or doubled | cancelled, yet fired |
| --- | --- | --- |
| A library on values and idempotency keys | 0 | 262 of 1,177 |
| A trial in the nodes, through two kills | 0 | 0 of 1,045 |

Without guards, that trial revived an erased stream, took 20 events into a namespace with room for 2, and fired after an acknowledged cancellation that a recovery had lost. It also found that a million values of a timer's size took a node from 88 to 692 MB, and were written again every 30 s.

## The design

A timer is state of its stream's shard. It fires as one ordinary event, with a field that names it, and applying that event ends it. So nothing can come between the event and the end, and a new writer needs only the state.

| question | chosen | the other way |
| --- | --- | --- |
| Whose clock? | The latest time that most members' clocks have passed. The event's time is raised to the timer's. | The events' clock lets one machine run 30 s ahead. `HasSurelyPassed` would hold every timer for six hours after an outage. |
| From when does a delay count? | The later of the writer's clock and that time. | With most clocks alone, a writer that had been frozen would count from old heartbeats. An independent test found that a writer whose own clock is behind still counts from a heartbeat's flight too early. The promise says so. |
| When is it looked at? | Every tick, in the shards that have timers. | The trial's sweep was late by up to 128 ms. |
| What of one that must wait? | A line for each namespace and tenant, on the writer only. | Scanning from the earliest at each tick costs a million steps while a full namespace has a million due. A second cursor for retries would reorder a stream's timers. |
| How is a late setting refused? | The writer remembers its last 4,096 to 8,192 ends, and takes any other timer for ended before those, or before its epoch. | In the state, followers would pay for it too, and a deletion alone would give a shard a section that 0.4.0 can't read. The price is one more try for a client that has not seen the epoch, and less protection for an HTTP call without `seen`. |
| Cancelling what isn't pending? | The refusal `NO_TIMER`, which counts as an end. | "Done" would hide a timer that has fired. |
| Which room? | The shard's, while that is under half full. | With all of it, timers could keep a lease from being registered. |
| How does an old release refuse a backup? | Timers are a part of their own, and the file's first line says format 5 once one has been written. | As one more `State`, 0.4.0 would verify the file and fail half way through the restore. It also ignores a section that it doesn't know in a cut, so the nodes refuse it one that has timers. |

An append pays for one comparison of its record's first byte as it is applied.

## What is stored

The command is CBOR with numbered fields. The checkpoint's section is a format byte and the entries in order of name, each after its length. A test has the bytes of both. A shard without timers has no section.

| a million in 64 shards, with names of 29 bytes and payloads of 32 | live | garbage while they are added |
| --- | --- | --- |
| Two B-trees of strings, in 96ed02ee | 181 MB, about half of it pointers | 80 MB |
| Packed pages that grow by an eighth | 138 MB | 1,000 MB |
| Packed pages of 2 KiB | 193 MB | 200 MB |
| The same, beginning a new page for an item that comes last | 154 MB | 190 MB |

The last is kept. The garbage includes the benchmark's own strings. A search that compared each page's first item spent two thirds of its time on those cache misses, so a page has a short separator beside it.

**Each checkpoint still has all of its shard's timers.** The aim was that they not be written again. Deltas or a second file would touch the disk's format, scrubbing, transfers, the archive's snapshots and salvage, and were not built. Instead a shard waits 30 s longer for each 64 KiB of timers, up to ten minutes, unless its log has grown by eight times their size. The price is that `backup --data` of one directory calls more events unsure. Sorted entries can be cut into pieces later without a change to their layout.

## Measured

`make measure WHAT=timers`: three nodes, 64 shards and the client on 14 cores of a busy machine, with data in memory, beside 10,000 appends a second. Each column is one run. The second had spans of 1 s, and no separators yet. The host was very noisy in the last.

| | aim | B-trees | pages | pages with separators | the same |
| --- | --- | --- | --- | --- | --- |
| Settings a second | | 38,000 | 58,000 | 46,000 | 27,000 |
| A node's growth, just after those | 300 MB | 411 | 503 | 572 | 409 |
| The same after a restart | 300 MB | | | 254 to 270 | 303 to 322 |
| An append's p99 without timers | | 5.2 ms | 3.2 | 4.9 | 33 |
| With a million pending, in three spans | a tenth more | 6.1, 5.7, 5.7 | 2.8, 2.7, 2.9 | 6.6, 4.7, 4.3 | 35, 31, 37 |
| Checkpoints written in 36 s, of those on the disk | none | 22 of 50 MB | | 2 of 72 MB | 15 of 58 MB |
| The p99 from a timer's time to a watcher, at 20,000 a second | 50 ms | void | 18 | 19 | void |
| An append's p99 and longest while the million fires | no delay | | 10.6 and 36 ms | 8.6 and 25 | |

The growth just after a burst is mostly the 320 MB of garbage that a busy node allows itself, whose pages it keeps. A setting leaves over a kilobyte at each node, much of it in decoding the request and making the answer. The two void runs are explained below.

The example engine ended 10,000 runs with each step once and in order, through killed, frozen and drained engines, a killed node, and a restore of a backup that was taken under load (`-engine-runs 10000`, one run).

## What went wrong

- **A quota let 352 events through where 202 fit.** Timers fired just before the tick's report of use, which took that tick's uncommitted events for counted. They now fire after it.
- **Every change of a namespace failed** for a while: a relayed timer's `OVERTAKEN` had been made a conflict for all calls. An independent test found it.
- **`tideline delete --prefix` missed a stream that had only a timer**, which would then have brought it back. It now lists timers too.
- **A restore that keeps unsure events** would have had a timer's event, and fired the timer too. The entry is marked, and such a restore leaves it out.
- **A purged event has lost its field**, so a replay from an older snapshot leaves its timer pending. Such a restore already reports a loss. It now also holds the timers until `confirm-recovery`.
- Two stories passed without their guards at first. In one the unsure cancellation had been refused as late, and in the other the crowd had fired before the first append was sent.
- Two measurements had timers 7 s late. Their million had fallen due in the middle of the steady ones, in the same namespace and so in the same line.

## Not done

- A deletion ends all its stream's timers in one turn, and nothing limits a stream's number. 100,000 took 0.4 s on two busy cores.
- The packages make two calls for each change, since the first only learns `seen`.
