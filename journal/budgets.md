# Budgets: what a caller can make a node hold

**Superseded** by [two rules for sharing room](two-rules-for-room.md).

An independent review found eight ways for a stranger or a weak token to exhaust a node. One connection with no token held 1.6 GiB in unfinished health checks.
One denied frame cost 0.8 s of CPU under the lock that also reads peers. Silent connections used up the descriptors, and the node exited.
Each resource had its own counter or none, the counters were taken after the memory was spent, and a shared one refused whoever came next.
These budgets were later folded into [two rules](two-rules-for-room.md). The bounds that we have now are in [docs/limits.md](../docs/limits.md).

## One rule for a full node

We weighed three rules on paper, and built the last.

- **A reserve for the admin and the peers.** Two ordinary tokens can still shut out a third.
- **A caller may hold no more than it leaves free.** That needs no eviction. But for things that are held for long, callers that come one after another take a half, a quarter and so on, and a dozen leave nothing.
  For a node's connections and buffers we use it only in the inbox, where everything drains within a few turns.
  But a shard's registrations, saved cursors and idempotency keys follow it too (package `fairshare`), and those are held longest of all. They can't be evicted without breaking a promise, so there a dozen greedy tokens can leave next to nothing for the rest.
- **Take room back from whoever holds most.** Every caller can get an equal share, the admin too, with no special case. The price is that everything that is charged must say how to end it.

Things that only wait for the caller, such as half-sent requests and unread answers, evict the caller's own oldest instead of refusing.
Harborline's machines share a token, and a few paused ones must not block the rest.

The limit on connections for each address is gone. A relay's connections came from the node's own address, and so did its gateway's and its links'.
Now a connection is a stranger's until it shows a token or a certificate, and the oldest stranger makes way for the newest.

An admin of a prefix could multiply any budget by making tokens. So those tokens now record whom they descend from, and share that budget.

## Metering gRPC from outside

gRPC doesn't say how much it has buffered for a call. But unfinished calls can't hold more than their connection has received since the oldest of them began, and we can count that.
A unary handler returns before its answer is written, so an answer is charged until gRPC frees its buffer. gRPC drops a buffer without freeing it when a call is cancelled at the wrong moment, so the collector gives the charge back too.

## Results

The review's reproductions, on three nodes with TLS and four shared cores:

| attack | the review's figure | now |
| --- | --- | --- |
| 8 MiB frames of empty fields to every node, for 10 s | another tenant got 15 of about 750 appends | 650, and no epoch changed |
| pings from 200 sessions | 150 of 192 renewals were busy | 0 of 301 |
| silent connections, with 1,024 descriptors | all nodes exited | none did, and no append failed |
| health checks with a 1 ms deadline, against 10 s | 2 to 3 times the CPU | the same CPU |

At a tenth of Harborline's load the nodes used 2.14 and 2.34 cores in two runs, against 2.29 and 2.16 before.
With 1,500 clients on one token and a herd of 10,000 watchers, every append was acknowledged. That run filled its four cores on a busy machine, so its waits say little:
the calm p99 was 9 ms to 7.6 s in five runs, against 12 ms to 1.1 s in four before.

## What we got wrong

- **Evicting a session didn't free its memory.** With 1,500 sessions that never read a large look-up, the budget evicted 1,490, and the node still peaked at 5.5 GiB.
  A closed connection kept its unsent bytes, and the poller's queues kept pointers to closed connections. After that fix it peaked at 0.8 GiB. Only measuring the process showed it: the accounts balanced.
- **An HTTP answer was charged to nobody while it was turned into JSON.** It now keeps its room until it is written. 1,500 unread `ReadLast`s peak at 2.0 GiB, against 2.1 to 2.5 before, most of it garbage.
- **Refusing a request in gRPC's codec** gave the code `INTERNAL`, which tells a writer that the outcome is unknown. The codec now only marks the request.
- **A relay was charged for two sockets, and could take 21.** It dialled as links do, with a new attempt every 100 ms for 2 s. See below.

## Relays to a silent node

On a starved host, a node exited with status 1 while another was cut off, and our script kept too little of the bench's report to say why.
Counting descriptors in such runs showed a surge on the other nodes, from 1,542 to between 5,000 and 11,000. When a failover is late, every client of the silent node asks for a relay to it.

These runs had the load of `workloads/limping.json` at scale 0.08, but with 1,500 machines, on four shared cores. One node's syncs took 80 ms, and another was isolated for 9 s. `--suspicion 5s` made the failover late.

| | overlapping attempts | one attempt |
| --- | --- | --- |
| the most descriptors on a node, with `ulimit -n 20000` | 11,895 | 3,088 |
| with `ulimit -n 8192` | three nodes ran out, and none exited | 2,967 |
| the same with `--max-bytes 16MiB`, whose small files are opened more often | **three nodes exited with status 1** | 3,010 |

A node exits only if it opens a file while it has no descriptor left. The bench fails the last row either way, because it takes what `--max-bytes` deletes for an early trim.
We didn't reach the limit of 20,000, so this is the likely cause of the first exit, and not a proven one.
A relay now makes one attempt, and leaves the next to the client. A lost SYN therefore costs it a second, instead of 100 ms.
