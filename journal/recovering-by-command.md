# `tideline recover` begins a new history, which cursors name

## The problem

[The rebuild](rebuilding-the-epoch-store.md) inferred that a quorum was gone from empty disks at the voters' addresses. That failed in three ways.

- An old disk whose voters had been retired sees just the same, so status [advised a rebuild beside a store that worked](bugs/rebuild-beside-a-sound-store.md).
- Two rebuilds from one disk were ordered only by the clock, so [a cursor of the first could skip the events of the second](bugs/second-rebuild-with-a-wrong-clock.md).
- Machines that are gone take their addresses with them. A survivor with every event could then neither rebuild nor be backed up.

The first two ask for two identical situations to be told apart. So the operator now supplies the fact, and a wrong one is made visible.

## What was built

The order names the lost members and the boot of every other, as [`init`'s](founding-by-command.md) does. The node with the newest map gathers what the others hold, and
begins a history with the order's random id. What becomes of open epochs, unsure records and tokens is as before. The census, the addresses taken from other nodes' `--join`,
the election of a rebuilder and the excuses for blank voters are gone.

The map lists its histories, each with the version at which it left its parent. Each shard notes, at its next close, below which offset the two agree and where the new one's own
records begin. Every envelope and answer carries the id, and so does every cursor after the first recovery. Before that, cursors are encoded as they always were.

## A single survivor

A map with one voter fails the model (`restart/flaw/one-voter`): a copy of that disk passes its restart check alone, and commits other entries at the same indexes.

| option | why not, or why |
| --- | --- |
| Wait for empty nodes, and name them in the order. | The operator would have to start them first, and the survivor's restart would undo the command. |
| Run one voter until others join. | It is the flaw. The window is just when an operator takes a snapshot. |
| **Run no epoch store while alone, and draw another id when the second node joins.** | A copy of the lone disk does nothing by itself. With an empty node beside it, it makes a sibling, which never passes for the first. |

So no rule of the restart check changed, and the model only gained a remark. A boot that pledged itself to the order skips the check, since it has seen the history's whole life.
Any other is an old copy that holds nothing, which the model has always covered.

## Who follows

These were weighed on paper.

- **A disk that was given up** used to join again under a new identity, whatever it had. If the operator was wrong, that silently drops the writes of a side that worked. It now does so only if its log
  ends at or before the fork. Otherwise the node exits. Letting it run on with a warning was rejected: two such nodes are a quorum, and new clients would write to a history that is about to be wiped.
  The first version judged by the map alone, and a story showed a disk with the closing entry, but not its commit, passing for one from before the fork.
- **A running client** that has seen the parent beyond the fork could refuse for good. That would mean restarting every client after an ordinary recovery. It stays only while a node of its own history answers.
  It never moves to a sibling or back, since a partition would then send its writes to each in turn.
- **The node decides whether a cursor diverges**, since only it has each shard's fork. The client says which history the cursor is of. A watch of many shards crosses the fork one shard at a time, so its cursor has an id for each.

## What is left to the clock

A fencing token is a bare number, and can't exceed one that every disk has forgotten. It keeps the clock's floor, and `--above` overrides that. The id adds up to half a second's worth to
the floor, so two siblings of the same second still have different epochs, and no disk's records of one are taken for the other's.

`--above` at first had every shard end on a guess, so one that had never stopped told its readers of a loss. It now [skips in silence](restoring-above-the-floor.md).

Where a sibling forked off is not known, so its cursor goes on at the last of this history's forks that lies below it. With several recoveries on each side that may repeat or leave out records, after the resync that says so.
