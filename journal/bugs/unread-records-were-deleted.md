# Retained records that could not be read for a moment might be deleted before their repair.

**How it showed.** An independent review ran the real Store through random appends, trims, releases, power cuts, failed reads and a lack of room. Then it made the disk well, and asked for every retained record. Some had been deleted. That costs one copy, which repair makes again. But storage may fail under every node at once.

**Cause.** [The last fix](damaged-file-went-with-released-records.md) left three ways in.
- A file went once the part that could be read had expired, though the rest may be newer.
- A file that can't be opened has no known size, so it had no damaged bytes. If it was found so just after it was chosen for a rewrite, it was replaced by nothing.
- A sidecar that had waited for room gave its file the size of the readable part, so a damaged end was forgotten.

**Fix.** Until the disk's damage is mended, such a file goes only with a newer one that has history in it. Its own expired records are enough only on a disk that is so short of room that repair is waiting. A file with nothing readable is not rewritten meanwhile, and a late sidecar keeps the file's size.
With the exception for room taken out, 1,200 runs then lost nothing.

Such records also stayed out of use, through restarts too, until the scrub got to their file, which can take hours. Were that so on every copy, status would meanwhile advise accepting their loss. Each pass of the scrub now begins with those files.

**Tests.** `TestTheScrubBeginsWithFilesThatCouldNotBeRead`, `TestADamagedFileOutlastsItsOwnOlderRecordsUntilItIsRepaired`, `TestAFileThatCannotBeOpenedIsNotRewrittenAsEmpty` and `TestADamagedEndIsRememberedWhenItsSidecarHadToWaitForRoom` each failed before. `TestADamagedFileGoesWithItsOwnRecordsIfRepairHasNoRoom` held the exception. That began at first while repair still had room, which `TestADamagedFileStaysWhileItsRepairStillHasRoom` showed.

**Cost.** A damaged file may stay until the next one expires, or until its repair is done. A [later fix](damaged-file-went-with-another-shard.md) keeps it for longer, and [another](damaged-file-went-for-room.md) ends the exception for room. With every file damaged and no repair, a log reached 1.9 times its `--max-bytes` before they went.
