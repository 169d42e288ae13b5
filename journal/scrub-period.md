# The scrub is paced by a period, and an overdue check fails status

**Problem.** A clean status says that the next disk may be lost, but a device can rot just after any read, so no status is ever sure. The scrub read 50 MiB/s and then rested four times as long. By those constants a Harborline node's 3.5 TB took 18 hours and then three days' rest, with a retention of one day: most records expired unchecked. A restart began again at the first file, so a node that restarted daily never reached its last ones.

**The promise now.** Damage is never served. Everything on a disk is read from the device within a period of being written or last read, or status fails. The period is half the retention, between six hours and a week, or `--scrub-period`.

## Options

| | reads at Harborline | verdict |
| --- | --- | --- |
| Whole passes, with a saved cursor | 162 MB/s | A file can be read early in one pass and late in the next, so a pass must take half the period. Not built. |
| **A time for each file, earliest deadline first** | 100 MB/s | Chosen. It reads each file once in four fifths of the period. |
| Check the whole log at each start | | [Tried before](bugs/rot-unseen-until-the-scrub.md): twenty minutes a terabyte in every rolling step, and it closes nothing. |

The figures are arithmetic: 40 MB/s kept for 24 h, and a period of 12 h. `TestThePaceMeetsThePeriodOnALargeLog` plays three such days against the real function, with an hour's stop. The scrub has not been run on a log of that size, so its cost to appends there is unmeasured.

The rate is the lowest that meets every deadline: the largest, over the files in order, of the bytes up to a file divided by the time left for it. It is never under 16 MiB/s, so that a small log is still checked about every 30 s. A late scrub is held to 256 MiB/s, or four times its usual rate.

## Which clock

The log's own clock was the first choice, since it needs no wall clock. But it jumps forwards when a new disk first hears its peers, which would make every file overdue, and it stands still while the whole cluster is down, when disks still rot. So ages run on the monotonic clock, and the saved table has one wall-clock reading, only to add the length of a stop. A wrong clock then costs an early check, or leaves one stop uncounted.

Without a table, as after the upgrade, a file's age is that of its last write. Calling such files checked would have been kinder, and untrue.

## Removals

Reading every remaining copy before `node remove` would take hours on a large log, while the node is already gone. It is not done. Instead a node whose scrub is overdue, or that is still checking after a start, counts as having no shard whole, so the removal is refused without `--force`. A drain reads and verifies every record that it copies.

An overdue scrub doesn't fail `/readyz`. After a long stop of the whole cluster it would fail on every node at once.

**A mistake on the way.** The table was first read after the Store had begun to wait for descriptors, so a start that ran out of them hung. The test that fails each operation of a start in turn found it.
