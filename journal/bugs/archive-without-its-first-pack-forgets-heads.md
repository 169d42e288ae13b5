# An archive that had lost its oldest packs was restored without their heads, in silence

**Found by** reading, with [the same bug on disks](directory-backup-forgets-archived-heads.md).

**How it showed.** A shard's oldest packs were missing, and all their events had expired. `--from-archive` succeeded without those streams' heads.

**Cause.** The cluster deletes those packs itself when the base rises, and the newest snapshot could have an older base. So the archive looked the same either way.

**Fix.** A collection goes by the map of the snapshot that it follows, and an upload after a rise of the base follows a snapshot too. A restore reports any gap above the snapshot's base, [also in older archives](old-archive-without-its-first-pack-forgets-heads.md).

**Cost.** Expired packs may wait for one more collection.

**Tests.** `TestAnArchiveWithoutItsFirstPackLacksHeads`, now a story. `TestAnArchiveStaysCompleteWhileTheClusterForgetsHeads` fails with the mark alone.
