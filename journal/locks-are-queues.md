# A lock is a queue in the registry, and a value is a saved cursor

## Locks

`register --if-absent` fails instead of waiting, so contenders polled, and the luckiest won. A lock should wait its turn, give a fencing token, and pass on within its TTL while a node is down.

| option | verdict |
| --- | --- |
| Poll with `if_absent` | It is unfair, and every refusal is a record. |
| A state machine of its own, with a queue and timers | Not built. It would need a second copy of the registry's renewals, their detours, the handover of timers and the rules of doubt. It would wake only the next in line. |
| **Each contender registers in one service, and the lowest incarnation holds the lock** | Chosen. |

The incarnation gives both the order and the token. That there is one holder follows from two promises that the simulator checks already: a watch misses nothing, and a lease never ends early.
The few lines that join them are in the Go client, which the simulator doesn't run, so tests on real processes check those.

The price is that every waiter is sent every change. That wasn't measured.

A contender's linger is 0, so its expiry is never held on a guess. Over gRPC the node keeps nothing between calls: one call renews and waits, so a caller may use any node for each.

## Values

Saved cursors already had revisions, compare-and-set, fences and a place in checkpoints. They lacked empty values, lists by prefix and watches.

| option | verdict |
| --- | --- |
| A second state machine | Not built. It would repeat all of that, and its checkers. |
| **The same machine** | Chosen. |

A `CursorSaved` record without data has always been a deletion, so an empty value is a command of that machine, and waits for cluster version 2.
A backup can't tell a cursor from a value but by its bytes. It moves whatever parses as a cursor of the cluster that it copies, which takes that cluster's id and a checksum, and keeps the rest as it is.
