# Groups that run long tasks

## The problem

A review built a workflow engine on 0.4.0, and found its groups fit only for handlers of milliseconds.

| | 0.4.0 |
| --- | --- |
| 16 workers of one slot, 70% busy, log-normal tasks of 1 s | A p99 wait of 30 to 42 s, where one shared queue has 0.3 to 0.4 |
| A clean rolling restart under 20 handlers | 60 aborts in TypeScript, and 20 in Python |
| One of four members finishes a task of 45 s before it leaves | 43 of 200 new tasks waited up to 45 s |
| Tasks of 16 KB, and a concurrency of 200 | [27 ran](bugs/large-event-holds-up-its-member.md) |

Options that are marked as reasoned were not built.

## Who gets a stream

Each shard's writer dispatches alone, and a new writer must know who may have each stream. Hashing gives that for nothing, and any other choice has to be learnt.

| option | verdict |
| --- | --- |
| Commit every assignment | Reasoned. A second commit before most deliveries, also for quick handlers. |
| Assign in memory, and after a failover ask every member | Reasoned. One dead member would stop the whole shard for its TTL. |
| Members refuse what they can't begin, and the streams queue at the nodes | Reasoned. Under lasting load each freed slot draws a stream from every node and sends back all but one, and the nearest node always wins. |
| A setting for each group | Reasoned. Whoever doesn't know of it has the waits of 40 s. |
| **Hash first, and lend a stream that waits. Commit the loan** | Chosen: `dispatch/loans.go` and `balance.go`. A member that is never full for 20 ms sends one message to each node in its life. Members that are all busy keep their queues, and nothing moves. |

A loan begins, passes on and ends alike: the owner releases the stream in this epoch, the shard commits, and the new owner gets it. It ends once the stream is idle, so the state is bounded by the window.
Draining uses the same loans, to the member that will own the stream after the leave. A change of the roster would have needed the barriers of a join, in reverse.

Two older rules had to change.

- **A member's end now moves streams only once the shard has committed it.** Before, any writer that heard of an end acted on it, a deposed one too. With hashing alone, it and its successor mostly picked the same heir. With loans, the successor may have lent the stream to a third. The model shows that the old rule was already unsafe after a join, though no run had found that. It costs one commit in each shard for a leave.
- **A member answers a barrier at once, and names the streams that it has in hand.** Before, it answered once those handlers had returned. So a join at any time after a failover waited for the longest task from before it.

## A member that outlives its node

A gRPC caller's member lives in a gateway. The old gateway may still be running when another takes over, and would release streams that the caller has since been given.

| option | verdict |
| --- | --- |
| Join anew, and keep the old member alive until its batches are done | Reasoned. Safe without a fence, since the old one's hand only shrinks. But each package would manage several members and split its concurrency among them. |
| A higher number wins at each node, in memory | Reasoned. A new writer that only the old gateway has reached would believe it. |
| **A term in the member's registration, which the shard commits before the new gateway gets anything** | Chosen. It is the rule for a member's end again. |

The caller keeps an opaque receipt for each batch, and gives them to the next node. The packages know nothing of what is in one.
A gateway used to release a silent caller's batches and deregister it. That caller may now be at work elsewhere, so the gateway first takes the last term by compare-and-set, and releases nothing.

## Measured

The review's load, on three nodes that shared three busy cores with all nine groups at once. The p99 wait in milliseconds, for three seeds:

| slots of each worker | 0.4.0 | now | one shared queue, computed |
| --- | --- | --- | --- |
| 1 | 30,000 to 42,000 | 643, 392 and 663 | 399, 317 and 411 |
| 4 | 5,300 to 7,300 | 129, 109 and 123 | 0 |
| 32 | 100 | 100, 109 and 96 | 0 |

That was before the rule for quick handlers below. In the simulator, 16 seeds of the first row gave 534 to 820 ms, where one queue has 461. The rest of the gap is probably order: each node lends its own oldest stream, and a member takes its own waiting streams first.

**Quick handlers.** Members that do nothing work off a backlog on three nodes with 32 shards, on 14 quiet cores. Thousands of events a second, in three runs each, taken in turn:

| members and slots | before | first version | before | now |
| --- | --- | --- | --- | --- |
| 64 long streams, 1 × 32 | 477, 440, 437 | 398, 384, 405 | 564, 565, 532 | 894, 866, 824 |
| the same, 4 × 32 | 1,336, 1,146, 1,214 | 926, 1,170, 1,010 | 1,430, 1,417, 1,452 | 1,374, 1,442, 1,472 |
| the same, 4 × 1 | 1,283, 1,256, 1,269 | 1,224, 1,278, 1,245 | 1,498, 1,366, 1,708 | 1,786, 2,090, 1,643 |
| 60,000 streams of one event, 1 × 32 | 98, 92, 101 | 102, 92, 101 | 150, 122, 146 | 113, 127, 139 |
| the same, 4 × 32 | 264, 213, 248 | 205, 220, 249 | 355, 289, 291 | 241, 296, 293 |
| the same, 4 × 1 | 291, 214, 281 | 198, 98, 221 | 163, 252, 283 | 270, 277, 287 |

The wrong guess was that being full for 20 ms shows slow handlers. A backlog keeps quick ones full too, and moving their streams cost more than handling them. A member now also counts how many batches its slots begin. `Consume` won back the bookkeeping by taking the client's lock once for an event, and making no `Batch`. The two changes were measured only together.

`make measure WHAT=groups`, with 300 members and 40,000 appends a second, was run twice each way. All events were handled in order. The calm p99 of members and watchers was 89 and 85 ms, then 56 and 53, before. It is 415 and 378, in a run that stalled both, then 65 and 62. The servers took 5.3 and 5.4 cores before, and 5.5 and 5.6 now.

**Costs.** A stream with unacknowledged events takes about 850 bytes on its writer, against 600. A leave, and the first delivery after a failover, wait for one commit.

## A failure that is lost with its writer

At first a failure was reported once. An independent test found that 10 of 118 lost their count and their delay, in a run with 26 faults. A member now remembers its last failure of a stream as it does its successes. It reports that again if the event comes back uncounted, and recaps it before the stream moves. The count before the failure makes both harmless to repeat.
