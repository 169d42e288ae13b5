# A file that could not be read was deleted when another node's limit trimmed a busy shard

**How it showed.** An independent review ran the real Store through random appends and failed reads, while busy shards were trimmed and quiet ones were not. Then it made the disk well. In all three such runs, retained records were gone. That costs one copy, but [storage may fail under every node at once](bug-unread-records-were-deleted.md).

**Cause.** Such a file went with any newer file that had history in it. But another node's `--max-bytes` trims only that node's shards, and the newer file may have no others.

**Fix.** Until the damage is mended, the file goes only together with newer files that have records of every shard that the node keeps. On a disk so short of room that repair is waiting, one shard's are still enough. The same test then lost nothing in 50 runs with failed reads.

**Test.** `TestADamagedFileOutlastsAnotherShardsNewerRecordsUntilItIsRepaired`, in `storage`, failed before.

**Cost.** On a node with an idle shard, a damaged file stays until its repair is done, though its records may have expired.
