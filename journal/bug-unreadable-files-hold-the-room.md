# On a nearly full disk, log files that can't be read hold the room that their repair needs.

**Open.**

**How it shows.** In a test of the store, no log file can be read, and half of their records have expired. The disk stays too short of room for repair. The peers' two copies are untouched.

**Cause.** Until the damage is mended, a file of which nothing can be read goes only with a newer one, since it may [yet prove to be the last copy](bug-unread-records-were-deleted.md). Mending it takes repair, and repair waits for room.

**What was tried.** No fix. Deleting such a file for room would bring back that worse bug. The disk would have to be told that the other homes hold all that this one lacks, and it has no call for that. The test will need that call too.

**Test.** `TestUnreadableFilesLeaveRoomForTheirOwnRepair` is expected to fail.
