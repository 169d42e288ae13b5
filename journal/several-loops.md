# One loop, which shares its applying by fork and join

## The problem

The turn capped every figure of capacity. After [prefetching](prefetching.md), applying was still 59% of a full turn with pipelining clients, and most of that was on followers.

## The options

| option | verdict |
| --- | --- |
| **Several loops,** each with a group of shards | Not built. It divides all of a turn, and four independent loops had doubled the pipelined capacity. But sessions, credit, quotas, tokens, the lease census and consumer groups all span shards, so it is a rewrite of package `node`. It does nothing for one hot shard. |
| **Followers apply on another thread,** behind the turn | Not built. Every read, probe, checkpoint and takeover would have to wait for that thread, and a takeover must not. |
| **Fork and join within a turn** | Built. The turn ends with everything applied, as before, so nothing else in the protocol can tell. |

## The design

A shard without a live subscription applies an event without touching anything outside itself. A turn leaves such shards until its flush, and then shares them among three threads. Only events without a key are applied there, up to the first other record.
The protocol thread then answers those writes, and applies the rest as usual. A watched shard is applied at once, as before, since its records go to sessions that shards share.

- **A helper is started only for 250 records or more each.** A turn at Harborline's load has about 60, so a calm node starts none.
- **The protocol thread takes work too,** and waits only for a group of about 64 records that another has begun. A helper that the kernel stops in the middle of one does hold up the turn.
- **Nodes with under six CPUs don't do it.** That limit is a guess.
- Half of the simulator's seeds leave the applying to the flush, and take the groups backwards. A test in `lab/hotpath` has real threads, for the race detector.

## Capacity

Thousands of appends a second, from thin clients. Three nodes had 8 CPUs each of a quiet 32-thread virtual machine, and their logs in memory. Each run measured 2 s after 4 s of warm-up, and the versions ran in turn.
The fork and join was the first draft, whose helpers waited on a channel and took four shards at a time.

| | b18acb5 | one thread | fork and join | aim |
| --- | --- | --- | --- | --- |
| pipelining clients | 477, 634, 543 | 586, 563, 560 | 832, 866, 706 | three times |
| many clients | 313 | 480 | 492 | twice |
| one hot shard, pipelining | 412, 471, 403 | 662, 613, 521 | | 2.5 times |
| one hot shard, many clients | 267 | 466 | | 2.5 times |

**So each is 1.5 to 1.7 times b18acb5's, and every aim is missed.** These loads have no watchers. With a watcher on every shard's writer, only the followers' part is shared.

- With many clients, the generator used 7.8 of its 8 CPUs, so that row may be its limit. On a starved host the turn was full too.
- One hot shard is one writer's turn: decoding, checks, numbering and answers, at about 0.9 µs on a quiet core.
- Prefetching alone gave pipelining clients nothing over b18acb5, whose turn did less. Their turns have a dozen records for each shard, and so miss the cache far less than calm ones.

An earlier set of single runs, on a host that withheld much CPU, varied by a factor of two. So it decided nothing about starting the link thread at half load, or about rounds 0.5 ms apart.

## The calm load

This is failover.json without faults, from thin clients, in single runs.

The protocol thread was about half busy.

## What to try next

1. **Several loops.** Nothing smaller divides the requests and the answers.
2. **Forwarded requests.** Behind a load balancer they add about half to a turn, since they have neither flat forms nor prefetching.
3. **Probes in the replication envelope,** when one leaves in the same turn. They are about half of the packets between nodes, and by estimate 2% of the CPU.
4. **A sweep that visits only the leases that may have missed a renewal.**
