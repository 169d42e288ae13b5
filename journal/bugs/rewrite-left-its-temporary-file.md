# A rewrite whose rename found no room left its temporary file until the next start.

**How it showed.** [A review](../reviews/of-deleting-data.md) suspected it, and a test showed it. Each try has a new name, so such files could add up on a disk that was short of room already.

**Cause.** Only a failed write or sync removed the file.

**Fix.** A failed rename removes it too.

**Test.** `TestARewriteWhoseRenameFindsNoRoomLeavesNoFile`, which failed before.

**Cost.** None.
