# A backup cuts every shard at one moment

**Problem.** A backup read values first, then each shard's end, then events by the trims of whenever each page was read, and fences last. So it could have a trim and lack the snapshot that came before it: [50 of 50 compacted streams came back empty](bugs/backup-loses-a-compacted-stream.md). The snapshot may also be a value, or in another shard.

## Options

Only the last was built. The others were ruled out on paper.

| option | why not |
| --- | --- |
| Send the end with each scan | A shard remembers only three trims of a stream, so it can't say where one began at an older position. |
| Obey present trims, and move the end past them | It never ends for a stream that is trimmed all the time. |
| Each shard's state at a position of its own | A consumer's cursor could then be later than its output in another shard, and a restore would skip that work. Reading cursors first had prevented that. A snapshot in another shard would still be lost. |
| Markers between shards | Causes travel through clients, which carry none. |
| Hold back writes while every shard captures its state | Chosen. |

## The design

Each writer parks new writes, waits until the earlier ones are applied, and captures its machines as a checkpoint does. Once all have answered, the backup ends the cut, and each says whether it took a write meanwhile. If none did, every write in the backup began before one instant, and every write that was acknowledged before that instant is in it. Safety rests on that answer and on no clock: the hold lapses by itself, after 250 ms at first and 2 s at most, and the backup then tries again. After eight tries it keeps what it has, as incomplete. A group's progress needs no hold, since it is captured before that instant.

The backup then reads events without any trims, and applies the captured ones itself. Trimmed events stay on the disks for half an hour. A quota takes them sooner, and no hold may stop it. The backup then cuts again, copies only what has come since, and voids what the later moment no longer has. After twelve moments it is incomplete.

It needs no record and no cluster version, but every writer must run this release.

## Numbers

Three nodes and 32 appenders on four shared cores, at about 10,000 appends a second, half of them under a 4 MiB quota that trims. One run.

| shards | a cut, with reading the states | slowest append: in 3 s without, in a cut, in a backup | moments for each backup |
| --- | --- | --- | --- |
| 16 | 8 to 9 ms | 13, 11, 27 ms | 2 |
| 512 | 61 to 70 ms | 18, 14, 29 ms | 3 |

**Cost.** Writes wait for a round trip of the backup's. A namespace that turns over faster than a backup can catch up gives only incomplete ones. Neither large states nor a slow link were measured.
