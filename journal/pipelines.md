# Pipelines and the pulse: a first-class way in for other languages

A gRPC caller paid for one call for each append and renewal, and had no way to tell a frozen or isolated node from a slow one. In the failover workload its longest wait was 11 s, and its retries made duplicates.
An independent review also found that calls to one dead shard, or a few hundred stalled watchers, harmed every other caller of a node.
The rules that came out of this are in [docs/api.md](../docs/grpc.md#rules-for-callers).

## The calls

`AppendPipeline` and `RenewPipeline` are two calls, so that a full window of appends never holds up a renewal. A message has many requests, and a caller sends whatever has gathered, so batches grow with the load and a lone request waits for nothing.
The node has two goroutines for a call, however many requests are in flight.

- **Rights are checked for a whole message**, in the guard, where all other checks are. An outcome of "denied" for each request would have moved the check into the gateway.
- **A pipeline counts as a call, not as a stream**, so that a token's watches can't shut out its renewals.
- **We read a message's header ourselves.** The guard charges a half-sent request with all that its connection has received since the request began. A pipeline is always waiting for its next message, so an idle one would be charged for its busy neighbours until the connection was closed.
  gRPC's public API says nothing until a whole message is buffered, so we use two methods of its transport stream. The pipeline tests fail if an upgrade removes them.

HTTP has `/v1/renew-many` and deadlines. We didn't imitate a pulse there: a request that is answered once has nothing to carry it.

## The pulse

Any message is a pulse, and the node sends an empty one after 100 ms. A frozen node falls silent by itself. For a node that is cut off from its peers we weighed three signals on paper.

- **Withhold the pulse.** The caller's 400 ms would come on top of the time to notice, which is over 500 ms in all. And a node in a minority may still answer for a few shards, which would look like a pulse.
- **End the call.** With most of the cluster down, every node would end every call, and the shards that still work would be out of reach.
- **Say `cut_off`, and go on serving.** We built this. The caller leaves at once, and loses nothing if no node is better.

Our first test of being in touch used suspicion alone, and the longest wait at a node that was cut off from its peers was 490 ms. Suspicion slows down on a busy machine, so overdue heartbeats now count too. The next run had 422 ms.

A node that thaws still has its callers' old messages in its sockets. Idempotency keys make those harmless, but only for as long as keys are kept. So a pipeline that has sent nothing for 5 s serves nothing more. A unary call that a node reads after a freeze of minutes has no such guard.

## What the bench showed

These are single runs of `failover.json`, cut to 44 s with the same four faults, at `--scale 0.02`: 30 machines and 3,000 appends/s. The eight cores were shared with other work, so the figures show behaviour and not capacity.

| | longest wait: isolate, pause, kill, stop | duplicates | live leases lost |
| --- | --- | --- | --- |
| `--api grpc`, before nodes kept keys | 409, 410, 27, 31 ms | 66 | 1, replaced by its own retry |
| `--api grpc` | 425, 425, 86, 75 ms | 0 | 0 |
| `--api go` | 126, 130, 21, 12 ms | 0 | 0 |

The first row is what leaving a node quickly costs without keys. In calm runs at this scale the servers used 3.3 cores for gRPC and 2.2 for the Go client.
A deregistration has no key. One that is repeated after a move may find its lease gone, and the bench records that outcome as unknown.

## A dead shard

Calls to a dead shard held their caller's read slots until their deadlines, and appends filled the one bound on pending bytes that all of a gateway's callers shared. That bound is gone, since the guard charges each caller already. For the slots we weighed three rules on paper.

- **A share for each shard.** Two lost nodes of five can kill a third of the shards, and their shares add up to everything.
- **Evict the oldest read.** That can't tell a dead shard from a slow disk, and in a herd of large reads none might finish.
- **A circuit breaker.** When calls have waited 100 ms for a shard, the gateway sends it one cheap request that needs a quorum. After 500 ms without an answer the shard is silent. Calls to silent shards share one small allowance, and the rest fail early.

We built the last, and have [since replaced it](gateway.md). A few callers still wait out an outage, as they did before, and a flood is refused. For the first 600 ms the slots can still fill, so DNS queries now wait for one instead of failing.

## Stalled watchers

A gateway's watch read 4 MiB ahead of its caller, which is the Go client's default for a long trip. It now reads 256 KiB. With events of 1,000 bytes, the live memory for each stalled watcher fell from 5,183 KiB to 274 KiB.
