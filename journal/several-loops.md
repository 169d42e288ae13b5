# One loop, which shares its applying by fork and join

**Since extended:** [watched shards are shared too](dividing-the-turn.md), and smaller turns.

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

- The final code took 745, 745 and 746 from pipelining clients, on another machine. Its protocol thread was still 80% busy.
- With many clients, the generator used 7.8 of its 8 CPUs, so that row may be its limit. On a starved host the turn was full too.
- One hot shard is one writer's turn: decoding, checks, numbering and answers, at about 0.9 µs on a quiet core.
- Prefetching alone gave pipelining clients nothing over b18acb5, whose turn did less. Their turns have a dozen records for each shard, and so miss the cache far less than calm ones.

An earlier set of single runs, on a host that withheld much CPU, varied by a factor of two. So it decided nothing about starting the link thread at half load, or about rounds 0.5 ms apart.

## The calm load

This is failover.json without faults, from thin clients, for 5 s, with the versions in turn. The host withheld CPU from some runs, and most from the first pair and those on 2 CPUs.

| | b18acb5 | e9ff9958 | aim |
| --- | --- | --- | --- |
| 4 CPUs a node: server cores | 9.9, 9.8, 9.7 | 9.6, 9.9, 9.7 | 6.6 |
| append p99, ms | 72, 34, 26 | 23, 37, 31 | |
| the protocol thread's share of a CPU | | 58, 62, 60% | 40% |
| of which turns | | 39, 43, 41% | |
| turns of over 2 ms, each second on each node | | 7, 15, 14 | none |
| 2 CPUs a node, at 0.7 of the load: server cores | 5.9 | 6.5 | |

So on 4 CPUs the tenth more CPU that socket threads had cost is won back, and no more. That is twice the floor. On 2 CPUs we are probably still a tenth above b18acb5. **The aims for CPU and for the protocol thread are missed.**
The kernel's work on clients' packets is over a third of a node's CPU, and we found no way to send fewer without delaying deliveries.

Giving the replication links to the link thread from a quarter load left the protocol thread 50% busy, with 10.0 cores and a p99 of 22 ms. That was one run of unpinned nodes with no control, so the threshold stays.

What we could not settle:

- **There is no trace of the stalls over 60 s.** One such run was starved, and another hadn't finished after 106 s, where we expected 85. In 12 s on a half-starved host, before the last work on the sweep, most turns of over 2 ms were in the timers, at about the sweep's rate.
- One of the runs above took 41 s from start to end in place of 20, with ordinary figures. We don't know where.
- Two earlier runs of pinned nodes had a p99 of 7 and 8 s, all of it the generator's lag. Their generator still touched its fresh memory during the run. Four runs after that was mended had no such lag.

## What to try next

1. **Several loops.** Nothing smaller divides the requests and the answers.
2. **Forwarded requests.** Behind a load balancer they add about half to a turn, since they have neither flat forms nor prefetching.
3. **Probes in the replication envelope,** when one leaves in the same turn. They are about half of the packets between nodes, and by estimate 2% of the CPU.
4. **A sweep that visits only the leases that may have missed a renewal.**
