# Direct connections, one connection, or datagrams

## The problem

On five 4-core virtual machines, a node's process used 1.2 to 1.5 cores and its machine was about 80% busy. Most of the rest went to packets.
A bare-bones program had shown that datagrams need fewer packets than TCP, and that sending through one node needs fewer too. We built both, and kept neither.

| design | commit | |
| --- | --- | --- |
| A connection to each writer | | Kept. |
| One connection, to a node that [forwards](forwarding.md), with packets a quarter of a round trip apart | 56d9453 | The linger is gone. `Config.OnlyAddrs` is the same without it. |
| Small appends as datagrams beside each connection | c51b7c4, last in 8b099d3 | Gone. |

## How the datagrams worked

Only an append of up to 1,200 bytes went that way, at most eight at a time. AES-GCM sealed it, under a key for each direction from the session's TLS. With no answer in 200 ms, the same request was sent on the connection, which then carried all appends until a full-sized ping by datagram had been answered.
An [independent review](reviews/of-datagrams-and-forwarding.md) of their security found no way to forge, replay or amplify. An independent check of the promises lost, delayed and repeated 67,000 of them, and found no breach.

## Figures

The load is harborline.json. Every append was acknowledged and no live lease was lost, except where it says so.

**One 32-thread machine,** with the busiest node silent, three runs of 20 s in turn. This build had Go's default collector, which [was a mistake](cost-of-a-round.md#huge-pages-and-the-hand-driven-collector).

| | server cores | client cores | calm p99, ms | longest wait, ms |
| --- | --- | --- | --- | --- |
| connections | 10.2, 10.6, 10.6 | 12.2, 12.8, 12.8 | 57, 52, 45 | 263, 216, 194 |
| datagrams | 9.8, 9.7, 10.0 | 12.9, 12.6, 13.4 | 54, 61, 36 | 259, 244, 223 |

**Five 4-core virtual machines,** with one frozen for 12 s, in turn. Their host withheld up to 31% of a machine's CPU, so that they could hardly carry the whole load.

| scale | | packets in, for each append | calm p99 | longest wait |
| --- | --- | --- | --- | --- |
| 0.7 | connections | 3.5 to 4.4 | 116, 106 ms | 0.57, 0.74 s |
| 0.7 | datagrams | 2.9 to 4.0 | 105, 60 ms | **1.3, 1.7 s** |
| 1 | connections | 2.4 to 3.1 | 1.1, 1.5, 0.7 s | 7.1, 8.0, 3.5 s |
| 1 | datagrams | 1.9 to 3.2 | **5.1, 4.4,** 0.5 s | 5.1, 10.8, 3.7 s |
| 1 | one connection, one run, no fault | 0.8 to 1.9 | **40,296 appends failed** | |

Packets are the TCP segments and datagrams that a node received, from peers and watchers too. We didn't run the bare-bones program beside these.

## Why connections

Datagrams saved about 6% of the servers' CPU and a sixth of their packets, for about a thousand lines and a second port. That is far less than the bare-bones program saves, which has no watchers.
And they were worse when it mattered. We think that when answers take over 200 ms, every datagram in flight is sent again and every client falls back to TCP, just as the cluster has least to spare. At full load, at most a third of the appends still went as datagrams to the slower machines. We didn't trace it, or try a timeout that follows the round trip.

One connection had the fewest packets, and took no less CPU. In its one run, the node whose machine was starved most carried a fifth of the clients for all shards, and the median wait was a second. That is too little to condemn it on better machines.

## A wrong guess

We expected packets to be the bottleneck that datagrams would remove. They are the bottleneck, but with datagrams over two thirds of those that a node received were still TCP's.
