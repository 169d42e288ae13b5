# An archive that has lost its oldest packs is restored without their heads, in silence

**Open.** Rank 161: If a shard's oldest packs are missing from the archive, and all their events have expired, `--from-archive` succeeds without those streams' heads. Let nothing but the cluster delete objects.

**Found by** reading, with [the same bug on disks](directory-backup-forgets-archived-heads.md).

**Cause.** The cluster deletes those packs itself when the base rises, and saves no snapshot for that. So the archive looks the same either way.

**Tried.** Reasoned only. To refuse would refuse the sound archive of an idle shard. A fix has the collection wait for a snapshot with the new base, and marks such snapshots, since those of earlier releases promise nothing.

**Test.** `TestAnArchiveWithoutItsFirstPackLacksHeads` is expected to fail.
