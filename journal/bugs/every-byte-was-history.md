# `--max-bytes` deleted history on every node for bytes that were no history

At the limit and with nothing written, one damaged disk took 62,075 events to 32,958. Adding a tenth node took 47,165 to 40,076. A node that stood in for a fourth shard took 240 to 196.

**The rule.** Two earlier fixes had mended which files go first. But the limit still measured the size of the files, and asked all nodes to trim whatever shards were in the oldest.
A trim deletes on every node, so only what a node holds on the cluster's behalf may ask for one: its intact records, of the shards that it is a home of. All else is the node's own business.

- The disk is told which shards the node keeps. Damaged bytes and other shards' records are left out of the count and of the floors (`storage/excess.go`).
- Those still take room. A node near its limit asks the three homes of each other shard whether they have all of its closed epochs, and only then drops its own copy (`shardlog/release.go`).
- Files mix all shards, so a log that is over its limit rewrites the files of which a 64th or more is such waste (`storage/compact.go`). Damaged bytes stay until repair is done.
- A node that gains a home has more history, even if it gives up another, since shards differ in size. Placement ran afresh at every change of a member, and in a large cluster moved homes between nodes that had no part in it. Now an absence or a new disk moves no usual home. Once any node has had a limit, a join gives homes only to the new node, and a removal only fills its places (`shardmap/limited.go`).

Without a limit, a join beyond seven nodes still gives other nodes new homes, which deletes nothing. Even loads and six partners can't both be had otherwise: a new node that only takes places must meet the partners of every node that it relieves.

| test | what it wants |
| --- | --- |
| `TestOneNodesChangeCostsNoHistoryAtTheLimit` | No horizon moves for damage, a new disk, an absence or a join, on 3 to 16 nodes with and without zones. |
| `TestAStandInAtItsLimitDropsItsCopyAndNotTheHomes` | It keeps a third copy, drops a fourth, and copies it again as a home. |
| `TestDamagedRecordsAreNoHistory`, `TestRecordsOfShardsThatAreNotKeptAreNoHistory` | The real Store leaves 70% of the limit in intact records of kept shards. |
| `TestReleasedRecordsLeaveTheirFilesThroughAnyPowerCut`, `TestDamagedBytesLeaveTheirFilesOnceTheyAreRepaired` | The log gets back under its limit, and loses nothing. |
| `TestUnderALimitOnlyTheNodeThatJoinsGetsNewHomes`, `TestAnAbsenceOrANewDiskGivesNoOtherNodeNewHomes` | Placement, on random clusters of up to 16. |

**Cost.** The log is over its limit by its waste until the homes have those records, and by a stand-in's open epoch until that closes. A disk with more damage than spare room can't finish its repair until old files go, and is better replaced. There promise 53 (damage is repaired) gives way to 18 (history stays), since the room used to come from deleting history on every node.
Rewriting takes a file's size in memory, and the disk for up to half of the time. A large cluster that has had a limit loses its bound of six partners when it grows or shrinks. There are two new messages, and a flag in the map.

Records past a closed end still count as history. They are at most what one writer had pending.
An independent review found four more bugs: [second copies](second-copies-were-history.md), [files that a stand-in kept](stand-in-keeps-trimmed-files.md), [crowded zones](heirs-crowd-a-zone.md) and [damaged files that went early](damaged-file-went-with-released-records.md).

**A changed checker.** The simulator's L3 now wants the limit filled on a home of the trimmed shard, by that node's own shards, with each record counted once. It lets a node that is no home drop a record above the horizon only if three homes [hold it at that moment](../reviews/of-changed-tests.md).
`TestTheLimitLeavesMostOfItselfWhateverHappens` shares its set-up with the new tests, and its limits are the same.
