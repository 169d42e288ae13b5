# On a nearly full disk, log files that couldn't be read held the room that their repair needed

**Found by** a test of the store.

**How it shows.** In a test of the store, no log file can be read, and half of their records have expired. The disk stays too short of room for repair. The peers' two copies are untouched.

**Cause.** Until the damage is mended, a file that can't be read stays, since it may [yet prove to be the last copy](unread-records-were-deleted.md). Mending it takes repair, and repair waits for room.

**Fix.** When the Store finds damage in a file that was whole, it remembers where each shard's records in it ended. The file goes once all of those have expired. At first that was only in memory, so a restart brought the bug back. The file's new sidecar now has those ends too, as spans without records. An earlier release takes such a sidecar for damaged, and scans the file again.

A file with no sidecar at all still stays until the damage is mended, since nothing says what it had.

**Cost.** 28 bytes for each shard in a damaged file.

**Tests.** `TestUnreadableFilesLeaveRoomForTheirOwnRepair` and `TestUnreadableFilesLeaveRoomForTheirOwnRepairAfterARestart`.
