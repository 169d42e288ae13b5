# Records, envelopes and clusters that can grow

**The problem.** All four flag bits of a record were taken. The envelope had 37 fields in one file, with keys scattered up to 207. Nodes linked only on an exact version, so each change of format meant a backup and a restore.

## Records

| option | outcome |
| --- | --- |
| Take the kind's fourth bit as a flag. | All eight kinds that fit in the other three are in use. |
| A second kind, "event with time and headers". | Fences and later fields would each need another, for each kind. |
| A length before the data of every record. | A byte on every record, and two formats to read for ever. |
| **Kind 15 introduces the real kind and tagged fields.** | Chosen. Other records keep their bytes and their one allocation. An extension takes two bytes, and each field two more than its value. |

A reader skips a tag that it doesn't know, but takes an unknown kind for damage. So the data directory is marked as format 3 before any other write. That happens when it is first opened, and not at `upgrade finish`, because fences and new commands are written at once. A disk without room for the two small files is refused: running unmarked would have let the old release take new records for damage.

## Envelopes

The six parts are embedded structs with CBOR keys of their own, so code still says `e.Heartbeat`. `BenchmarkEncodeAndDecode`, old and new alternately, on a busy machine:

| | before, ns | after, ns | bytes | allocations |
| --- | --- | --- | --- | --- |
| replication | 1,021, 975, 1,025 | 922, 1,010, 1,059 | 48, unchanged | 7, unchanged |
| heartbeat | 2,030, 1,956, 1,887 | 2,166, 1,827, 2,340 | 28, now 30 | 5, unchanged |

Pointers to the parts would make an envelope smaller, but cost an allocation each and a nil check at every use. They were not tried.

## The cluster version

Heartbeats say which version a binary knows, and `upgrade finish` proposes the newest once every member has said so. A silent member blocks it, since it could come back with either binary. The command names the members that were asked, and does nothing if another has joined since.

Recording each member's version in the map would let the upgrade finish with a member down. But a binary can be rolled back after it was recorded, so the map could be wrong, and the node would have to refuse to start all the same.

A binary that meets a newer map stops. It never writes a snapshot of one, which would drop the fields that it doesn't know.

## Times and headers

A time costs ten bytes on each event: two for the extension, and eight for the field. Headers cross the session and enter the record as one run of bytes, so a node checks them without making a map, and shares them among watchers.

- **Times never go back,** so the shard's state and its checkpoints keep the latest. That alone would let one writer whose clock showed next year hold a shard's times there for a year. So heartbeats carry each clock, and a writer stays within 30 s of the latest other one. The median of the members' would also resist two wrong clocks, but of two nodes it would follow one that was wrong.
- **An older Go client gives no credit back for headers.** Had nodes charged it for them, its watch would have stopped for good after a window's worth. A subscription now says whether it counts them.
- **An older node would drop headers in silence,** as an unknown field. Routes say whether a node knows of them, and the client refuses otherwise.
- **Headers belong to an append, not to each event of a batch.** `events` is a list of bytes in both protocols, and a second list beside it would have made every caller keep the two in step.
