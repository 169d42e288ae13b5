# State machines plug in, behind one table and one list of checks

## The problem

The registry was hard-wired as the log's only state, with saved cursors inside it. `shard.write` mixed eight checks with five operations, and several checks answered the client themselves. A request's right, its queue and its validation were each a switch in another package. Consumer groups, locks, key-values and quotas would all have edited the same functions.

## The design

| part | has |
| --- | --- |
| `operation/table.go` | A row for each request about a shard. The guard takes its right from there, the inbox its priority and cost, and the node its validation and machine. |
| `machine.Machine` | Propose on the writer, apply on every replica, look up, capture and decode. `Pending` and `Room` give a writer its view of what is not yet committed. |
| `node/admission.go` | The checks of a new write, in order. Each returns a verdict: admit, turn away, number a refusal, or wait. Only `shard.write` acts. |
| `dedup` | Producers, idempotency keys and the writes in flight. They were methods of `shardlog.Shard`. |

The moves of the table and of `dedup` each left the simulator's traces of 12 seeds identical. The machines and the checks came with new rules, so they were checked by the stories and seeds alone.

## Options

| question | chosen | the other way |
| --- | --- | --- |
| Does a new operation need its own fields and record kind? | No. `api.Command` carries a name and bytes, and `record.Command` names its machine. A feature with a public API may still add fields. | Then even a counter touches the .proto file, `record`, the client and the simulator's checker. |
| Who decides a condition? | The writer, before the record exists. | Deciding in `Apply`, as Raft's machines do, needs no `Pending`. But every replica would repeat the work, a retry's answer would need the machine's result, and a new release's decision could differ from an old one's on the same log. |
| Can a write return a value? | Only its position, and with a refusal what is there now. | A retry is answered from the dedup table, which would have to keep each result. |
| How is a request's row found? | By trying each row's predicate, with appends first. | A switch is a second place to edit. |
| One checkpoint, or sections? | Sections, by name. A missing one is an empty machine, and an unknown one makes the checkpoint unusable. | Ignoring an unknown section would drop its state at the next save. |
| An older checkpoint has the registry and the cursors in one map. | Both decode it, and each ignores the other's keys. | A converter would be code that only old data reaches. |

## What a machine doesn't get yet

Timers, records that watchers see, and a place in a backup. The registry has the first two by code in `node`, and cursors and fences have the third by code in `backup`.

## Upgrades

A row's `Since` refuses its operation until the cluster's upgrade is finished. A machine that is empty has no section, so nodes of the earlier release can load checkpoints until then. Leaving the section out by the cluster version was the first idea, and would lose state: a follower can apply a record before its map has the version that allowed it.
