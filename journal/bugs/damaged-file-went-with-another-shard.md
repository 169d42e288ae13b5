# A file that could not be read was deleted when another node's limit trimmed a busy shard

**How it showed.** An independent review ran the real Store through random appends and failed reads, while busy shards were trimmed and quiet ones were not. Then it made the disk well. In all three such runs, retained records were gone. That costs one copy, but [storage may fail under every node at once](unread-records-were-deleted.md).

**Cause.** Such a file went with any newer file that had history in it. But another node's `--max-bytes` trims only that node's shards, and the newer file may have no others.

**Fix.** At first the file went only together with newer files that had records of every shard that the node keeps. The same test then lost nothing in 50 runs with failed reads.
But a second review had it deleted with a backfilled file, which comes after the live one that was being written, though that goes on to newer records.
Now no other file counts. Until the damage is mended, the file goes only if [all that it had is known to have expired](unreadable-files-hold-the-room.md). An exception for a disk that is short of room [went later](damaged-file-went-for-room.md).

**Tests.** `TestADamagedFileOutlastsAnotherShardsNewerRecordsUntilItIsRepaired` and `TestAnUnreadableFileOutlastsOlderRecordsThatWereBackfilled`, in `storage`, each failed before its fix.

**Cost.** A file that was damaged before the node started stays until the node's repair is done, though its records may have expired.
