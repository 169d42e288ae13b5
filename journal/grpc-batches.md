# Many watches on one gRPC call, and what a gRPC caller costs a node

## The problem

A watch was a call, and each event a message. Python reads one message of a call in about 2.5 turns of its loop, so a busy process got 5,000 events a second, beside 40,000 of its own appends. And the nodes took two to three times the CPU for gRPC callers that they took for Go clients.

## WatchPipeline

| question | chosen | why |
| --- | --- | --- |
| A field of `Watch` for batches, or a new call? | A call that carries many watches. | A client of many quiet watches gains only from sharing messages. `UNIMPLEMENTED` tells the packages that a node is of 0.4.0. |
| What holds back a slow reader? | Credit for each watch, in bytes. | HTTP/2's window is for a call, so one unread watch would stop the rest. A package begins with 64 KiB, and doubles that up to a few MiB whenever it has read a whole window within a second. |
| Rights and charges? | Each watch goes through the guard as a call of `Watch`, as one over HTTP does. | Nothing is written twice. A watch without credit counts as a blocked stream, and is evicted like one. |
| How long does a message wait to fill? | Not at all. | It has what gathered while the last was sent. Deliveries already come in the relay's rounds. |

Three things that batching broke or showed:

- **A reader that never waits kept the loop** for as long as its buffer lasted, which could be 10,000 events. A client's watches now share 10 ms of each turn.
- **One kept event kept its whole message** in Python, whose messages share an arena. Each event is copied out.
- **The gateway's own buffer of 64 KiB was the next limit.** Node.js got 52,000 events a second with batches, as it had without. A watch that has had 1 MiB, and has half of that in credit, is opened again from its cursor with a buffer of 1 MiB.

## The nodes' CPU

**Batches saved none.** In `silent.json` a client gets fewer deliveries than it makes appends, and each of those is a message of its own. A profile was flat. Every step of a message ran tens of times slower than in a loop, since each wakes a thread on cold caches: the connection's reader, the pipeline's receiver, the token's client, the pipeline's sender and gRPC's writer. At 7,500 appends a second on five nodes, of the 3.4 cores that gRPC callers cost beyond Go's:

| where | cores |
| --- | --- |
| Go's scheduler | 0.8 |
| the pipelines' receivers, with the token's client | 0.7 |
| their senders, and other calls | 0.5 |
| gRPC's writers | 0.5 |
| gRPC's readers | 0.4 |
| the client's answers, and watches | 0.5 |

Two changes pace that:

1. **The poller counts gRPC callers** (`poller/outside.go`). It had seen no crowd, so rounds were as short as for one client. Our first version counted each caller once, and changed nothing: a caller that sends everything to one node is never quiet, so it passed for one that waits for each answer. [The relay](relay.md#what-went-wrong) had met the same.
2. **Readers wake on a beat** while there is a crowd (`poller/beat.go`).

A fixed spacing of 20 ms for gRPC callers was tried too. It saved 1 to 4% and added 8 to 12 ms, in three pairs on 14 saturated cores. `GOMAXPROCS=4` saved 6% in one. Neither was kept. The trials are in d54f0420.

## Figures

`silent.json` at half the load, shortened to 12 s, on 32 cores with logs in memory. 081193fc and d54f0420 ran in turn, each with its own clients. The host withheld about 3 cores from the first runs, which are in brackets.

| clients | server cores | calm p50, ms | calm p99, ms | longest wait for a silent node, ms |
| --- | --- | --- | --- | --- |
| gRPC before | (16.3), 17.5, 18.0 | (17), 9.1, 8.3 | (89), 37, 32 | (436), 187, 134 |
| with batches and a standby | (16.5), 17.6, 17.9 | (15), 8.2, 7.2 | (59), 41, 26 | (151), 105, 104 |
| and counted | (14.6), 16.0, 16.3 | (29), 18, 15 | (62), 48, 30 | (151), 123, 90 |
| **and on a beat** | (13.6), 15.0, 15.2 | (26), 16, 14 | (49), 32, 30 | (241), 103, 98 |
| direct Go clients | 5.4, 5.6, 5.2 | 6.3, 6.3, 6.2 | 11, 10, 10 | 63, 65, 64 |

- **CPU went from 3.3 times the Go clients' to 2.8. The aim was 1.4.** Pacing saves 15%, and adds 7 ms to the median on this machine, which was 80% busy and so stretched its rounds. The p99 is no worse. The rest can't be had with a goroutine for each step of each message. It takes reading and writing pipelines in the poller's rounds, as sessions are: either HTTP/2 of our own, or the session protocol in the packages, which costs a node 1.2 times through a relay. Neither was built.
- **A silent node costs 1.5 to 1.6 times the direct wait.** The row before flatters the old packages: the bench's client scouted after 100 ms, and they waited 400. It now sends what the TypeScript package does.

One process reads a backlog of events of 350 bytes from one stream, while 200 callers in it append (`make bench-packages`). These are single runs on 14 cores of a busy machine.

| | Python: deliveries a second | its appends | Node.js: deliveries | its appends |
| --- | --- | --- | --- | --- |
| 081193fc | 1,200 | 25,800 | 28,600 | 9,500 |
| batches of 512 KiB | 42,000 | 18,900 | 52,400 | 16,600 |
| and the gateway's wide buffer | 40,700, 44,400 | 14,300, 29,400 | 95,700 | 2,700 |
| **and batches of 1 MiB,** with a window of 2 MiB in Node.js | 51,700, 46,800 | 28,100, 29,900 | 130,400, 119,700 | 7,700, 6,800 |

The aims were 50,000 and 100,000. Python is bound by one message in 2.5 turns, so it gained with the size of a message. Node.js decodes whatever has come in one turn, so a wider window took more from its appends.

**A workflow step in TypeScript takes 3.7 to 4.8 times as long as in Go, against an aim of 1.5:** a median of 28 ms against 7.6 at 50 steps a second, and 35 against 7.2 at 500. Nothing here was built for it, since a step has no watch. It has three acknowledgements and two reads, each a call of its own, and in a profile most of the process's time was spread over grpc-js and Node's HTTP/2. Carrying those on one standing call is the next thing to try.
