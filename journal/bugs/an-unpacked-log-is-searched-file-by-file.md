# Until a long log is packed, a new stream's first conditional append searches every file

**Open.** Rank 350: After an upgrade with hours of history, conditional appends that begin a stream are slow or time out until the old log is packed or has aged out. Wait for `tideline_disk_unpacked_bytes` to fall to about a gigabyte before relying on them.

**Found by** reasoning, as packs were built.

**How it shows.** The directory covers only [packs](../packs.md), and a search asks each log file that is left. A day of Harborline's load is 50,000 files. One goroutine packs a backlog, at about 35 MB/s in [our measurement](../packs.md#figures), so under that load retention removes most of the old log first. A node that takes appends faster than it can pack for a long time gets into the same state.

**What was tried.** [A Bloom filter for each 256 files](searches-of-a-long-history.md) once made such a search take 67 ms. It too had to read every file first, so the time just after an upgrade was slow. Packs replaced it.

**What could be done.** Pack several shards at a time while behind. Or index the old log's names before its records are moved.

**Test.** `TestASearchOfAnUnpackedLogSkipsMostFiles` is expected to fail.
