# On a nearly full disk, log files that can't be read hold the room that their repair needs, if the node has restarted since.

**Open.** Rank 314: A nearly full disk has no room to repair log files that can't be read if its node restarts after finding them, so their records have only two copies. Status says so. Free some space, or replace the disk.

**How it shows.** In a test of the store, no log file can be read, and half of their records have expired. The disk stays too short of room for repair. The peers' two copies are untouched.

**Cause.** Until the damage is mended, a file that can't be read stays, since it may [yet prove to be the last copy](unread-records-were-deleted.md). Mending it takes repair, and repair waits for room.

**What is fixed.** When the Store finds damage in a file that was whole, it remembers where each shard's records in it ended. The file goes once all of those have expired. That costs a small table in memory for each damaged file.

**What is left.** The file's new sidecar lists only what can be read, so a restart forgets the rest. The sidecar would need a new format. Deleting such a file for room would bring back the worse bug.

**Tests.** `TestUnreadableFilesLeaveRoomForTheirOwnRepair` failed before. It now also checks that the retained records come back. `TestUnreadableFilesLeaveRoomForTheirOwnRepairAfterARestart` is expected to fail.
