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

## Figures
