# An independent review of the fixes for records that could not be read

It took 3f7a8d2 and fc3815b, and the three doubts of [their author](review-of-deleting-data.md). Those commits changed no existing test.

**Found, and fixed.** All three doubts were bugs.
- [Unreadable records were reported as lost](bug-unreadable-was-taken-for-lost.md), and could be given up though they were back.
- [A release was never taken back](bug-release-was-never-taken-back.md).
- [A rewrite left its temporary file](bug-rewrite-left-its-temporary-file.md).
- [A good checkpoint could still be replaced by an older one](bug-good-checkpoint-overwritten.md), in two ways.
- [Unread records were deleted for room](bug-unread-records-were-deleted.md) while repair still had some.

**What held.**
- Three real nodes without privileges founded a cluster, and restarted, under a parent directory that was unreadable, read-only, or both. In the last two the data directory was a mount.
- With every log file damaged, in part or wholly, and no repair, the files went once a newer one expired. Until then the log grew to 1.9 times its limit.
- The first reproductions, at fc3815b: all 18 for real disks that run without a flag, and the 8 for the log that are about storage. Those 18 passed again with the fixes.

**Still in doubt.**
- A disk so short of room that repair waits deletes a damaged file once its readable records have expired. The rest may be newer.
- A file of which nothing can be read goes only with a newer one. A disk that is full of such files may have no room to begin one. This was not tried.
- A node that is no home has nothing to repair, so it soon counts as mended. It then leaves its unreadable files to the scrub.
