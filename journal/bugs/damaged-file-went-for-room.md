# On a nearly full disk, a file that could not be read was deleted with its retained records

**How it showed.** An independent review of [the last fix](damaged-file-went-with-another-shard.md) named it as an exception that no known issue had. In a test of the store, a file whose end could not be read was deleted once its first record had expired. The second was retained, and the file was readable again later. That costs one copy, or the last if storage fails under every node at once.

**Cause.** Repair waits for room, so on a disk that was short of it any expired history took such a file along.

**Fix.** The exception is gone, since saved data comes first. The file stays until the damage is mended, or all that it had is known to have expired.

**Test.** `TestADamagedFileOutlastsItsOwnOlderRecordsUntilItIsRepaired` has a second case, "while repair waits for room", which failed before.

**Cost.** After a restart such a file keeps its room on a nearly full disk too, even if newer files have expired. If most files are damaged, [repair waits for an operator](unreadable-files-hold-the-room.md).
