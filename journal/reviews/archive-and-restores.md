# An independent review of the archive, backups and restores

It read the code of the archive, salvage and restores, and tried each suspicion in a story or on real processes.

## Found and fixed

- [The disks gave up records that the bucket had lost.](../bugs/evicted-what-the-bucket-had-lost.md)
- [One conditional append held up other callers' while the archive failed.](../bugs/failing-archive-held-up-appends.md)
- [A restore from the archive could be wrong in silence](../bugs/restore-from-archive-was-wrong-in-silence.md), in three ways.

## Tried after those fixes, once each

| trial | result |
| --- | --- |
| Batches, trims and deletions for 45 s with `--local 1s`. One node was killed, one frozen and one wiped, and the directory was away for 3 s. | Reads, a group, and a restore from the archive into 7 shards each had the 28,740 events that were left. |
| A backup meanwhile, with a node frozen, restored into 1 shard. A killed node's directory, restored. | No stream had a gap, or ended inside a batch. |
| `backup --data` of a node that had been frozen under load: alone, and with a current one. | No gap, and together exact. |
| SeaweedFS frozen for 40 s, with conditional appends to an evicted stream. | One plain append took 3.1 s, and the rest under 25 ms. |
| A wrong secret key. | Status names the fault. Neither key is in logs, status or metrics. |

**A wrong guess:** that an upload could end inside a batch. Unfiltered pages never do. A story now checks it.

## Seen in the code, and reproduced afterwards

- Open: [a copy of the data directories deletes objects that the original needs.](../bugs/copy-shares-the-archive.md)
- Fixed: [no trim was purged while a shard's first home was not a replica.](../bugs/archive-unpurged-without-the-first-home.md)
- Fixed: [many shards' parked events didn't fit one.](../bugs/parked-events-failed-a-restore.md)
- Fixed: [a restore missed the loss of a new shard's folder.](../bugs/restore-missed-a-lost-folder.md)

## Seen in the code, and neither reproduced nor fixed

- `backup --data` can't take evicted events from the archive. It fails, and leaves the rest.

## Changed tests

None of the archive's, backup's or restore's was loosened. Nor do the changes to the consumer's saved cursor, to `TestPromtool`, or to the scenario's creation of groups excuse a broken promise. The checker excuses only records below a floor or a committed trim, and checks the floors against the retention. The soak gains a measure.

A second review found mutant A2a's added edit fair. It lifts a third guard of the same rule, since `Confirm` stops where the volumes end. By itself it can't evict beyond the archive, and that is the failure by which the mutant is caught.

## Not covered

Hosted S3, a directory that hangs, `recover` with an archive on real processes, and quotas during a backup. Cursors, parked events and fences in other shards, and the released formats, were tried only by their existing tests.
