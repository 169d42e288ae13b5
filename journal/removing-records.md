# Retention, trims and deletions all leave stubs in the packs

**Problem.** A shard had one horizon, and nothing was known below it. So all streams had one retention, none could be trimmed or deleted, a finished execution could begin again once its events had aged out, and a quiet stream's watcher was told to resync though it had missed nothing.

## The design

One value, `record.Removal`, says which records must go: a floor for each namespace, from the map, and a start for each trimmed stream, from a state machine. Reads obey it at once. The disk writes a pack again without those records, and keeps their offsets, so `Held`, repair and completeness don't change.

A removed event leaves at most a **stub**, which has only its stream's name. Below a namespace's floor each pack keeps one for each stream. Stubs stay for 30 to 60 days below the horizon, down to the shard's **base**. A head is found by the same backward read as before, and a reader that meets a stub has missed something.

Nothing below was measured against an alternative. The options were weighed by reasoning, and the simulator checks the one that was built.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Where do heads outlive their events? | Stubs in packs. Repair, forks and the archive then handle them like any record. | *In the directory:* it is private to a disk, and has extents of events that were never committed. *In the checkpoint:* 100 million streams don't fit. *Appended again before they expire:* 30 days of heads would be 150,000 records a second. |
| Where are namespaces' floors? | In the map, so a node without a state can purge. | *In a record:* a former home would never learn of them. |
| Where are trims? | In the state, until the floor passes them. That limits a shard to about 50,000. | *Found by reading the stream:* no limit, but a second look-up for every read. |
| How does a pack lose one namespace? | It is written again. | *A pack for each class of retention:* it saves that write, but an unfiltered read must merge them, and a change of retention needs the rewrite anyway. With k retentions in use, a record is now written up to k + 1 times. |
| Does a deleted stream keep its version? | No: its name is new. | *Keeping it:* the name could never be used again without its last cursor. |
| Who may trim? | The admin right over the stream. | *The right to write:* every existing producer's token could then erase history. |

Retention used to cost only the deletion of a pack. Now each is read, and its stubs are written. `BenchmarkPacking` gives 0.09 core a node for that at Harborline's load, beside 0.36 for packing, in one run with the packs cached. After a long retention they are not, so the disk also reads as much as it takes in.

## Traps

- **A stub must not stand for an earlier one unless its event was committed.** A disk has records from past an epoch's closed end. So a `Removal` says where each epoch ends, and a node that doesn't know keeps every stub.
- **A node may not know why a record is gone.** A trimmed event above the floor therefore always leaves its own stub. And a node takes no thinned page from a peer whose map is newer.
- **A state can't be rebuilt from stubs.** Purges stay below two checkpoints and the node's own, and `ReplayFrom` rises with them.
- **A stream that is trimmed all the time** has a latest trim that is never old enough to purge. So the state keeps an earlier one too.
- **Retention now needs a write to free room.** Packing may use the reserve when it frees some. A disk with no room at all drops all that is below the horizon, and fetches the stubs later.
- **If every copy of some stubs is lost,** the base passes them, and those streams count as new. Otherwise every new stream would wait for an operator. An accepted loss and `--max-bytes` raise the base too.
- **A stream's only stub may lie pages ahead of a watcher,** which must hear before it gets any later event. The first version said resync whenever a floor passed the cursor, even for an empty namespace. Now the watch searches that namespace for stubs first.
- **A caller that reads nothing can't name the head.** `ReadLast` therefore returns it.

The simulator found seven bugs in the first version. An append after a deletion left the writer's head marked as deleted, so a second "first" append succeeded. A follower took a conditional deletion for the stream's last event. A read that ended before a stream's only stub found nothing, so a group skipped an event without counting a gap. A node that dropped its state during a read forgot the trims, and showed trimmed events. The fix for that hid a page's registry changes if the floor passed them during the read, without a word. A replica forgot a trim by the writer's floors before its own map had them, and showed the events again. And a group's copy of a deletion lost its kind, and arrived as an empty event.

## What stays weak

- A shard's watcher is told to resync once the default namespace's floor passes its cursor, since the registry's changes leave no stubs.
- A backup has neither stubs nor trims. After a restore, a stream without events counts as new.
- A listing reads the names in the unpacked log, which is up to 2 GiB a node at full load, and keeps them for a few seconds.
- A namespace's size is exact as it grows. After a restart, a trim or a move of its floor it is measured from extents, and those that a trim or a floor cuts are read. The archive's are only interpolated, and records that were never committed count too. While there is one namespace and no quota, a restarted node estimates it from all records, the registry's included. Otherwise status would have it read its whole directory after each start.
