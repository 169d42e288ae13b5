# Disks that lost their Raft logs kept the purges of a history that was given up

**Open.** Rank 102: If two voters lose their Raft logs and run on with their disks, they never copy back events that they had purged by a trim or a retention which `recover` gives up. Status is clean, and the events go with the third disk. Delete those nodes' `identity.*` files, so that they count as put back.

**Found by** an independent test of [the fix for disks that are put back](put-back-disk-keeps-its-purges.md).

**Cause.** Only a disk with a set-aside looks for such stubs, and these keep their identity.

**Test.** `TestDisksThatLostTheirRaftLogsGetThePurgedEventsBack` is expected to fail.
