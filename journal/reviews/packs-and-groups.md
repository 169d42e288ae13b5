# Packs and consumer groups: an independent review

A model that wrote none of the code read it, and then ran faults on real processes, on three cores of a busy machine.

## Bugs in packs

| bug | found by |
| --- | --- |
| [A twice damaged pack hid events](../bugs/directory-from-a-pack-with-new-damage.md) | reading |
| [A bad inode at `packs/tables` stopped the node](../bugs/bad-inode-of-the-tables-folder.md) | a test of the store |
| [Repair of damaged packs took minutes](../bugs/repair-of-a-damaged-pack-took-minutes.md) | the audit |

## Bugs in groups

| bug | state |
| --- | --- |
| [A malformed group stopped every backup](../bugs/malformed-group-stopped-backups.md) | Fixed. |
| A repeated `CreateGroup` returned before the shards had begun, so retention could pass events without a gap. | Fixed: `TestCreatingAGroupAgainHasEachShardBegin`. |
| Lists show the prefix `orders/` as `orders/*`, and a group of that prefix got no event. | It is refused. |
| `kv watch` warned that instances may be dead. | Fixed, without a test. |
| [A large event holds up its member](../bugs/large-event-holds-up-its-member.md) | Open. |

These are smaller, and are left without tests:

- A group's lag still counts events that retention has removed. After a recovery, each shard counted two gaps for one resync.
- A token that may read a group's name, and not its streams, sees their prefix and lag.
- `group create` says "created" of a group that exists, and ignores `--from`.
- `POST /v1/update-group` takes a request without `park_after`.

## What held

| tried | result |
| --- | --- |
| Three nodes with `--pack-after 600ms`, and 25,000 appends to hot and cold streams, most of them conditional. Beside them ran a group whose members left and crashed, a prefix watch that resumed, a lock, and a counter in a watched value. Faults: kills, a freeze, wiped and old disks, a lost identity, flipped, cut and missing packs, damaged and missing tables, a missing and an old manifest, and `packs.spare`. | No wrong head or read, no skipped event, and never two holders. |
| The upgrade from b18acb5, with 120,000 events. | The old binary refuses the directory before `upgrade finish`, and its client reads from packs. Its `backup` fails, in our run after values that aren't cursors were put. |
| A backup and restore over packs, with groups, a parked event, and binary, empty and cursor values. | Each group went on where it had been. |
| `--max-bytes 32MiB`, and `--retention 10s`. | 32 MB were kept, and 36 kB. A trimmed head is refused as trimmed, also with a node killed. |
| `recover` from one old disk. | A forgotten head is refused, and the survivor's is taken. The group and the watches resync, and the lock's holder stops. |
| Tokens of narrow rights, and a revocation under a consumer, watches and a lock. | No event or value leaked. |
| `tideline lock` killed and frozen, `consume` killed, and the cluster frozen under a lock. | No two commands overlapped. |
| Chaos, three seeds, and the audit with `-loss`. | They passed, before the change to repair. |
| The audit, seed 1. | It failed at "flip bits". After the fix that step took 10 s, and every promise was kept. We stopped its check of its own checker part way. |
| A separate black-box check of the promises, with five nodes, real power cuts and `--pack-after 2s`. | Its schedules of bad and full disks, of trimming and of storms passed. So did 27 random faults, after the last of these fixes. |

A fifth schedule, of faults of processes, kept every promise of safety and **failed its time limits**. All those failures were in its first two phases, while we ran two other loads on the same cores. It was not run again. In it, a node with a damaged log and Raft log took 41 s to be whole, and we didn't find out why.

## Not tried

Packs of full size, more than a few thousand of them, and a long backlog. Heads beside unsure records, or after `accept-loss`, beyond what the audit's `-loss` does. Groups over gRPC under faults, a full window of 4,096 streams, and many groups.
