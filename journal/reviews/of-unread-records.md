# An independent review of the fixes for records that could not be read

It took 3f7a8d2 and fc3815b, and the three doubts of [their author](of-deleting-data.md). Those commits changed no existing test.

**Found, and fixed.** All three doubts were bugs.
- [Unreadable records were reported as lost](../bugs/unreadable-was-taken-for-lost.md), and could be given up though they were back.
- [A release was never taken back](../bugs/release-was-never-taken-back.md).
- [A rewrite left its temporary file](../bugs/rewrite-left-its-temporary-file.md).
- [A good checkpoint could still be replaced by an older one](../bugs/good-checkpoint-overwritten.md), in two ways.
- [Unread records were deleted for room](../bugs/unread-records-were-deleted.md) while repair still had some.

**What held.**
- Three real nodes without privileges founded a cluster, and restarted, under a parent directory that was unreadable, read-only, or both. In the last two the data directory was a mount.
- With every log file damaged, in part or wholly, and no repair, the files went once a newer one expired. Until then the log grew to 1.9 times its limit.
- The first reproductions, at fc3815b: all 18 for real disks that run without a flag, and the 8 for the log that are about storage. Those 18 passed again with the fixes.

**Still in doubt.**
- A disk so short of room that repair waits deletes a damaged file once its readable records have expired. The rest may be newer.
- A file of which nothing can be read goes only with a newer one. A disk that is full of such files may have no room to begin one. This was not tried.
- A node that is no home has nothing to repair, so it soon counts as mended. It then leaves its unreadable files to the scrub.

## A second review

It took 73aecb6 and 283cf66, which changed no existing test, and two of their doubts.

**Found.**
- Fixed: [a loss that a node only remembered was accepted](../bugs/unreadable-was-taken-for-lost.md), though the records or the checkpoint were back.
- Open: [a checkpoint that comes back after its loss was accepted](../bugs/checkpoint-back-after-accept-loss.md) leaves the replicas with different registries.
- Open: [unreadable files hold the room that their repair needs](../bugs/unreadable-files-hold-the-room.md).

**What held.**
- One bad log file did not stop a store, even when the check of the device met `EMFILE` or `ENOMEM` (`TestOneBadFileDoesNotStopTheStore`). A passing error that fails every read during that check does stop it, as intended.
- In stories, a checkpoint that came back under a running node restored its shard, on 10 seeds.
- The four stories of stand-ins and releases passed on 10 seeds, so a release that lapses still frees room there. No real disk was tried.
- 283cf66 was read, and its test rerun ten times. No new fault was tried on it.

**Still in doubt.** A file that comes back between a node's last question and the map's change is still given up. The first and third doubts above were not tried.
