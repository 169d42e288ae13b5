# Packages for TypeScript and Python, and one suite for all clients

Only Go had a client. Anyone else had a dozen numbered rules to follow, and breaking one lost leases or duplicated events.

## On gRPC, not on the session protocol

The session protocol would give Go's failover times, but its client is a large state machine that only the simulator keeps honest. Two more copies would have no simulator. The packages use the gateway, where that machine already runs, and keep only what no node can do for a caller: noticing that the node is gone, and resending.

The messages are generated when a package is built, and are not committed. The .proto file changed again and again while the packages were written, and committed code would have needed npm and Python in `make generate`.

## Rules that moved into the node

| rule | what became of it |
| --- | --- |
| A member that leaves in the middle of a batch repeats it, or blames an innocent event. | `interrupted` gives back the rest. |
| A lock's first call can't be repeated. | The caller may choose the ticket, which is then an idempotency key. The packages don't use `Lock`, though. They register in the queue as Go does, so that a lock gets the same renewals as any lease. |
| One forbidden stream ends a whole pipeline. | Not moved: callers rely on it. A naive producer would resend that append for ever, and fail all the others. The packages resend one stream at a time until the call ends with only one in flight. |
| A put can't be repeated. | Not moved. Keys for puts would share the room that registrations have. The packages name a revision in every try, at the price of a `Get`. That is not enough for revision 0, which comes round again after a deletion, so a creation that loses its answer stays unknown. About 7 of 1,300 puts end unknown in a run of the suite, against none in Go. |

Moving to another node after 100 ms of silence, as the bench's gRPC client can, is not built.

## Choices in the packages

- **Silence is counted in ticks of the event loop.** With a plain timer, a handler that computes for half a second would make the client leave a good node.
- **A member has its own connection**, and stays while its lease is valid. Moving with the pulse would cost its streams a TTL for every pause of 400 ms. But one that was joining at a node that had just been cut off waited its whole 10 s, which made that fault last 11 s in two runs of two. It now gives up when the client has left that node.
- **Renewals are single calls**, not a pipeline. A process has few leases, and the rule to try other nodes needs single calls anyway.
- **The TypeScript package secures its own sockets.** grpc-js 1.14 forgets a socket whose channel is closed during the TLS handshake, so each try at a frozen node leaked one. The interface is experimental, so the minor version is pinned. That leak was found while looking for why a process didn't exit, and was the wrong guess: the cause was the timer of a watch that nobody read any more.
- **package.json is at the root.** npm 11.19 parses `::path:` in a git URL, and then looks for the file at the root anyway.

## Speed

Single appends of 100 bytes, with three nodes and the client sharing three cores. Each is one run.

| | appends a second | client's CPU for each |
| --- | --- | --- |
| Node, first version | 49,400 and 48,300 | 19.1 and 20.5 µs |
| Node, reusing one protobuf writer | 65,100 | 12.6 µs |
| Python, first version | 33,100 | 22.9 µs |

Nothing else was tried. What is left is spread over promises, decoding outcomes and the garbage collector.

## The suite

The load is written once, in Go, and a driver only makes calls. So all times are on one clock, and a client can't flatter its own record. The cost is that intervals are wider than the truth. That is sound for linearizability, but not for "two holders overlapped", so the suite asks a holder whether it still is one, and compares that with when the next was known to be.

To see that it can fail, the packages were broken on purpose:

| mutant | caught as |
| --- | --- |
| A watch resumes from an older cursor. | P3b |
| `held` is always true. | K1 |
| A failed batch is acknowledged. | G1, G2 |
| A conditional put goes on after its conflict. | V1 |
| The client never leaves a silent node. | No work during the first freeze. |
| A producer takes a new name on each call. | **Not caught** by 13 faults: a node seldom fails between storing and answering. With the relay that loses answers, P1b found 710 duplicates. |

The first load appended at a fixed rate. On a fifth of one core it failed: watches took about 45 events a second and the load wrote more, so no fresh event ever arrived. The record showed every reader advancing throughout. The load now skips a stream whose readers are 500 appends behind, or 20 for the quiet ones. No check or limit changed.

## Importing the Go client

The client never linked Pebble or Raft, but `go mod tidy` fetches what the *tests* of an imported package import, and those ran nodes in their own process. A module of its own would have needed a `replace`, which `go install` refuses, or tags in lockstep. The tests now start their nodes as child processes.
