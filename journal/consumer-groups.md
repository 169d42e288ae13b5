# Each shard's writer dispatches for a consumer group

## The problem

A workflow engine on Tideline needed 159 lines to share work among its workers, in each language. Nothing fenced that code: a deposed worker moved its successor's cursor back.

A group must give each stream to one member at a time, in order and at least once. Members may outnumber shards, a join or a leave may move only what it must, and a failing event may hold up only its stream.
The target is 1,000 members on 150,000 appends a second, with a delivery p99 within 1.5 times a watcher's, and a leaver replaced in 200 ms.
The hottest stream then has 9,600 events a second, so one event in flight for each stream won't do.

Options that are marked as reasoned were not built.

## Who dispatches

| option | verdict |
| --- | --- |
| Members own whole shards, as in Kafka | Reasoned. 744 of 1,000 members would be idle, and a failing event would stop its shard. |
| One coordinator reads all shards and hands events out | Reasoned. A second hop for every event, and 80 MB/s through one node's turn. |
| Each member subscribes to each shard | Reasoned. 256,000 subscriptions, and 51,000 to make again when a node dies. |
| **Each shard's writer dispatches, and a member subscribes once at each node** | Chosen. 5,000 subscriptions. An event leaves in the turn that commits it, and a new writer finds the members connected. |

## Who is a member

| option | verdict |
| --- | --- |
| Whoever is connected to the writer | Reasoned. A broken connection doesn't stop a handler, and two writers would disagree. |
| A lease in every shard | Reasoned. 256 records for a join, and a second copy of all the rules about a writer's doubt. |
| **A lease in the registry, which each node follows** | Chosen. A shard stores two offsets of the members' shard, and no list. |

A member's linger is 0 by default, and it is never held on a guess. It has stopped work once its lease is at risk, so waiting longer would protect nobody and stall its streams.
Its name ends in random letters, since a second registration of a name would end the first while its process still had events in hand.

The definition is one record in the shard of the group's name, with the start offset of every shard. Nodes follow it too, and begin or drop their progress to match.
So creating, resetting and deleting are each one compare-and-set. A client that wrote to all shards itself could die halfway.

## Who gets a stream

Rendezvous hashing over the members' incarnations. It needs no state, and moves only the streams of the member that joins or leaves.
It ignores load, so one member may get two hot streams. A ring would be quicker with over 10,000 members, but is uneven with few, and must be rebuilt inside a turn.

The hard case is a join during a failover. The new writer doesn't know which streams the old one gave out, and the old one may still be giving them out.

| option | verdict |
| --- | --- |
| Allow a short overlap | It breaks the first promise. |
| Log each assignment before sending | Reasoned. A second commit before most deliveries. |
| After a failover, hear from every member first | Reasoned. One dead member would stop all streams for its TTL. |
| **Log when newcomers are admitted and when they have settled, and ask only about streams that may be changing hands** | Chosen. See `dispatch/owner.go`. Without a recent join, a failover asks nobody. |

## What progress is

| option | verdict |
| --- | --- |
| One offset, and a window of events in memory | Reasoned. The dead holder of the hottest stream leaves 125,000 events in 13 s, and then the whole shard waits. |
| An offset for every stream | Reasoned. It grows for ever with a stream for each execution. |
| **One offset, and a range for each stream that is behind** | Chosen. The window counts streams, not events. A stream that can go on again is read from the log by name. |

Members gather acknowledgements for 100 ms, and a writer gathers them for 200 ms into one record. An acknowledgement as a write of its own would double the appends.
A member remembers for six seconds what it has handled, so a failover repeats nothing while the member lives.
That has a trap: a stream must not go on until the parking of its event is committed. Otherwise a failover would send the event again, and the member would skip it as a repeat.

Parking is off by default, because it gives up a stream's order.

## Measured

`make measure WHAT=groups`, three runs on one 32-thread machine: five nodes, 256 shards, 1,000 members with a TTL of 5 s, and 150,000 appends a second with Harborline's skew.
Every event also goes to a watcher of its stream. Waits are from when the append was due, in milliseconds.

| | run 1 | run 2 | run 3, on a starved host |
| --- | --- | --- | --- |
| calm p50, watchers and members | 20 and 19 | 12 and 11 | 37 and 36 |
| calm p99, watchers and members | 715 and 800 | 374 and 400 | 404 and 1,493 |
| ten leave: longest wait of their streams, and of the others' | 112 and 91 | 267 and 326 | 322 and 552 |
| ten die: longest wait of their streams | 4,950 | 5,011 | 4,688 |
| ten die: longest wait of watchers, and of the other members | 1,040 and 1,037 | 760 and 766 | 1,410 and 1,457 |
| a node is killed: longest wait of watchers and members | 241 and 259 | 641 and 650 | 279 and 270 |
| events handled twice, of 3.6 million. None was missed or out of order | 154 | 42 | 65 |

The servers took 11 to 12 cores. **These runs don't settle the targets for the p99 or for a leave.** Watchers and members alike stalled for hundreds of milliseconds, which would hide any difference between them.
The likely cause is the generator, which is one process with 42,000 goroutines on a nearly full machine. That was not checked. Groups belong in `tideline bench`, which spreads its clients over processes.

## Wrong guesses

- A member's streams were first woken at the next sweep after its connection had been congested. Stories with 40 streams then took 100 ms in place of 10. Then every turn put the next look off by 2 ms, which a story showed once other timing had changed.
- At most two notices of gaps were kept, on the idea that the unsent one spoke for later gaps. Two of 600 seeds had it handled just before a later gap was committed. A new notice now replaces the old.
- A group saves its place after so many records of others. At first that was 1,024, with no limit on groups, so 1,024 idle ones would have kept each other writing. This was found by reading.
