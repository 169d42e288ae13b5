# Calls could make a node hold many times their token's budget

**How it showed.** An independent test of gRPC and HTTP under stress found it. With 64 MiB, a token held 1 GiB through 1,000 calls of `Mark` on 1,024 shards. The other rows come from that test's leads, and from driving each call of the table.

| call | cause | fix |
| --- | --- | --- |
| Any that asks every shard | It was charged as one call. | The client's two ways of asking many charge for each shard. |
| Lists of fences, streams, groups and parked events; `Get`; `Status` | Only events and snapshots were counted while they were gathered. | Every answer is counted. Two calls of `Status` for each token need no room, since an operator wants it most when there is none. |
| Creating, resetting or deleting a group | It asks every shard, or lists the members. | It is charged before it writes, so a refusal leaves no trace. |
| Pipelines, `RenewMany` | Outcomes that waited to be sent were free. | Each message reserves room for its outcomes before any of it starts. |
| `Consume` | A window of 128 KiB admits a whole event of 1 MiB from each node. | The member is charged for what it holds beyond its windows. |
| `Backup` | Its filter of names has 8 MiB. | It counts 12 MiB. |
| An HTTP answer that fitted, but not as JSON | Its connection was closed without an error. | It is refused with 429. |

Live heap in MiB, under 1,020 callers with 64 MiB between them, on 256 shards:

| | `Mark` | `ListFences` | `AppendPipeline` | `Backup` |
| --- | --- | --- | --- | --- |
| before | 213 | 219 | 312 | 557 |
| after | 62 | 55 | under 130 | 24 |

The first row is `HeapAlloc` after a collection, and the second is from the heap profile, which leaves out the garbage since then.

**Cost.** A look-up by prefix counts twice what it did, so about 1,000 of a token's run at once on 256 shards, and the rest wait. A message on a pipeline takes the budget's lock up to twice more. A member without room for a large event ends, and its streams wait out its TTL.

**What remains.** [Locks](lock-watchers-exhaust-memory.md) have an entry of their own. A list of values is still encoded in one turn, bounded by the shard's state. A backup's price is fixed, though it holds one shard's state at a time. A batch that a member's caller still has when the member loses a node is not counted.

**Tests.** `TestEveryCallHasAWorstRequest` fails for a call without a case, and `TestNoCallMakesANodeHoldOverThreeTimesItsTokensMemory` drives each. Also `TestEachCallThatAsksEveryShardIsChargedAndChangesNothingWithoutRoom`, `TestAMemberIsChargedForAnEventThatIsLargerThanItsBuffers` and `TestAnAnswerThatOutgrowsItsRoomAsJSONIsRefusedClearly`.
