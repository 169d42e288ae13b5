# A node whose disk had no room exited with status 1 on SIGTERM

**How it showed.** An independent tester filled small file systems under load, and 5 of 15 stops ended with "gave up waiting" and status 1. No data was lost.

**Cause.** A write waits while there is no room, or no descriptor. A stop ends that wait, and the node took it for a failed write.

**Fix.** That is no failure of the node, since the write was never confirmed (`server.go`). The log still says that it was not made.

**Test.** `TestANodeWhoseDiskHasNoRoomStopsWithoutAnError` failed before.

**Cost.** None.
