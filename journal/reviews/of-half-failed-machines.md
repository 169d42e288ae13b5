# An independent review of half-failed machines, keys and pipelines

It was made from the documents, the `.proto` file and the command line, without reading `internal/` or the journal's entries.
Real processes ran on loopback, on six cores that up to three clusters shared, so waits are rough.

**No acknowledged write was lost, moved or stored twice, no watcher missed one, and no lease expired early.** There were three findings, and one is partly open.

## What is promised

P1 to P5, D1 to D8 and L1 to L4, as [the audit](../../lab/audit/README.md) lists them, and these, which it doesn't know:

- Calls with one idempotency key are one write, at any node, and each gets the first answer. The key with another request is refused. A keyed call is never `ABORTED`.
- A pipeline gives each request one outcome, and stores a stream's appends in the order of the call. `RenewPipeline`, `RenewMany` and `/v1/renew-many` keep leases as `Renew` does.
- A read from a stream's start says where retained history begins, and is flagged if earlier events are gone.
- With one of three nodes dead, a clean restart of another needs no wait, even on an old copy. No old copy loses a write. `vouch` ends the other waits.
- A slow or flapping machine costs no more than a dead one.

## The audit

All with seed 1. Every run kept every promise, and caught each falsified record.

| commit | command | acknowledged appends |
| --- | --- | --- |
| 9eccf4a | `make audit` | 603,556, and 98,802 with `-loss` |
| 9eccf4a | `go run ./audit run` with `-tls`; `-retention 15s`; `-zones`; `-nodes 3` | 643,886; 596,246; 728,852; 356,606 |
| b1d2bff | `go run ./audit run` | 590,608 |
| fbbd404 | `go run ./audit run -nodes 3` | 388,666 |

## A second recorder

A throwaway program, not kept, offered about 1,800 writes a second to 8 shards, over gRPC and HTTP, by the [rules for callers](../../docs/grpc.md#rules-for-callers).
It retried keys at other nodes, raced them at two, and repeated them up to 100 s later. It also held leases, watched every shard, read streams from their start, and read everything back.
Its checker caught all of 14 falsifications, on each of two records.

- **Half-failed:** a kill; a pause; SIGSTOP/SIGCONT at 40/10, 90/10, 200/50, 350/350 and 1000/1000 ms; flapping by kill; roving pauses; a duty cycle with a kill; a kill of all.
- **Restarts:** 14 stories on three nodes with one dead or paused, run 63 times in all. 48 put back an old copy of a cleanly stopped node, some while the only node with the newest writes was killed or paused. 8 used `tideline vouch --yes`.

| commit | runs | writes | result |
| --- | --- | --- | --- |
| 9eccf4a | half-failed on five nodes (15 s retention) and on three; restarts three times (once with 15 s) | 1,155,505 | findings 1 to 3 |
| b1d2bff | half-failed on five (15 s) and on three; restarts | 802,560 | 1 remains on three nodes; 2 and 3 are as now documented |
| fbbd404 | half-failed on five (15 s); restarts | 590,941 | 2 and 3 are as now documented |

One rule of the checker was wrong, and failed the first two records: that a read which allows no staleness must state 0. The promise is that it is linearizable.
The rule now holds such a read to zero, whatever it states, and the same records were checked again. Nobody else has reviewed that change.

## Findings

1. **A slow node kept its pulse, so pipeline callers stayed on it.** At 90/10 their median was 69 ms for the whole fault, against 7 ms through other nodes.
   Since b1d2bff they leave within 2 s on five nodes. **On three, in the one run since, a caller stayed for about 6.5 s of the 8** (median 56 ms, against 2), though the node was relieved after 0.5 s. At 40/10 one stayed for about 2.6 s.
   Over the 8 s, a slow node also still costs more than a killed one, and no more than a frozen one. On five nodes at fbbd404, p99 and the longest wait were 19 and 49 ms for a kill, 97 and 419 for a freeze, and 95 and 200 at 90/10.
2. **A repeated key had no `writer` once its epoch was trimmed,** though the position was right. The documents now say so. The checker still flags it, about 4,000 times in each five-node run; none named a different writer.
3. **"Whichever disk it comes back with" was untrue of an empty one,** which waits for a quorum. The documents now say so.

## Not checked

Power cuts, partitions, and slow or full disks. Keys with TLS and tokens, after two minutes, after a loss, or with a full table. The order of a pipeline's repeats, and the pulse's 100 ms. A wrong `vouch`. Half-failed machines under the Go client, on more than five nodes, or with over 32 shards.
