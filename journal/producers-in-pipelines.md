# Producers in pipelines

## The problem

The rules for callers said to give every append an idempotency key. An independent review found that Harborline's hottest stream, at 9,560 appends a second, can't follow them: a shard holds 5,800 keys a second of one token's, and then took no new key for 50 s.
A key costs memory for two minutes. A sequence costs memory only until its outcome is known, which is why the Go client has no such limit.

The aim: a gRPC caller that knows nothing of shards resends its unanswered appends at any node. Each is stored at most once, in order, and gets its first position.

## The design

The caller names a producer, numbers its appends, and says its floor and which appends are resent. It also carries an opaque **mark** from the node. [docs/api.md](../docs/grpc.md#producers) has the five rules.
The log's format and its rule for admitting a write are unchanged. `session/producer.go` gives each call its own queue for each shard, and the rest of the way is the Go client's.

The options below were weighed on paper, and only the chosen ones were built.

**How to number.** One series for each stream would need a remembered producer for each stream and caller, in a table of 32,768. So there is one series across all streams. Each shard sees it with gaps, which `after` already allows.
The window that opens after a stall counted sequences, and would have let about one such write through at a time. It now counts writes.

**Where `known` comes from.** A shard that has forgotten a producer takes a write as new only if `known` shows that no attempt can be among the forgotten.

| option | why not |
| --- | --- |
| 0 for a resent append | Once a shard has forgotten anyone, every resent append that was never stored is "unknown". That is the usual case after a node fails. |
| The node's own offset for a first try, and the caller's only for a resend | The first try can be the last to arrive. A node that thaws would send it with a fresh offset, after the resend was stored and forgotten. Mutant 3j is this design. |
| The append's age, which the writer turns into an offset | Time in a frozen node's socket isn't counted. |
| A timestamp in each write, and the shard keeps the newest that it has forgotten | It needs no mark. But it changes the format of records, and a caller's clock must be bounded. |
| **A mark from the caller for every try**: one offset for each shard | Chosen. It has a few bytes for each shard, and is sent only when it changes. |

A session knows recent offsets only of the shards that it has used. So before it gives a mark it pings every shard, at most once in 5 s, and waits up to 250 ms. [A review](reviews/of-producers-and-the-gateway.md) changed what happens to a shard that doesn't answer.

**What an outcome means.** It settles its sequence, as in the Go client. To let callers repeat a sequence after a timeout, the node would have to hold back all later appends to that shard, or the repeat would find them stored and be "unknown" for good.

**One change in the log's table.** When a shard dropped a producer's earlier writes, it also raised the offset that `known` must reach. The Go client then just raises its own, but a caller's is fixed, so all its appends would have failed until the next mark.
The rise protected nothing, since a sequence at or below the newest is never taken as new. It is gone. `TestAWriteIsRecalledOrKnownToBeForgotten` stated the old invariant, and now states that one.

**Not over HTTP.** It has no pipelines, so nothing orders two requests or brings marks. One key covers a batch of 1,000 events. The examples needed no change: the Go ones use the Go client, and the Python one has a key only for its registration.

## Measured

```sh
tideline bench workloads/limits/hot-pipeline.json --api grpc    # 20,000 a second to one stream, for 100 s
```

One run each, on eight cores of a machine whose load average was 50 to 210. The waits say nothing: in the last run an idle client's p99 was 2.9 s.

| the bench's player | acknowledged | the rest | servers' memory | disk bytes for each payload byte and copy |
| --- | --- | --- | --- | --- |
| a key for each append | 1,698,207 of 1,998,812 | none got through from about 80 s on | 1,827 MB | 4.08 |
| a producer, with no limit above its floor | 1,990,445 of 2,000,612 | resent, and "unknown" | 698 MB | 1.79 |
| a producer that stays within 2,048 | all 2,001,298 | | 662 MB | 2.08 |

The middle row was a wrong guess: that callers would seldom get far ahead of their floors. Starved nodes lost their pulse, and ten callers moved with large backlogs.
The same load for 24 s, with every node paused six times, gave 25,115 unknown outcomes with no limit, 15,290 with a limit of 4,096, and none with 2,048.
Ten times 4,096 is more than the shard's table holds. So 2,048 suits this load and not every one: many more producers that flood one shard would overflow the table again. The documents say so. The table was left as it is, since any token can fill it in every shard.
None of these runs stored anything twice.

## How it is checked

- The simulator's users run such callers, which move between sessions with appends in flight. Random seeds 3, 4 and 1 caught the mutants 3i, 3j and 3k when they were added.
- Odd seeds of `make chaos` call over gRPC.
- The audit races keys at two nodes, and moves three producers about twice a second. Its first run with TLS passed though no gRPC call succeeded, for want of a token. It now fails on such a record.
- The audit's first run broke L2 once: a lease of 1 s expired after one renewal had taken 1.18 s, with a load average near 100. That lease used the Go client. The cause was not traced further. The next run, on a later commit, kept every promise.
