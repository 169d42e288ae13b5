# An archive from before the upgrade hid that it had lost its oldest packs

**Found by** an independent review of the tests that [the fix for newer archives](archive-without-its-first-pack-forgets-heads.md) had changed.

**How it showed.** A shard's newest snapshot was from before `upgrade finish`, and its oldest packs were missing. All their events had expired, and `--from-archive` succeeded without those streams' heads.

**Cause.** Earlier releases may delete such packs themselves, by a later base than the snapshot has. So the restore excused a gap at the base.

**Fix.** It no longer does, and snapshots need no mark. The sound archive and the damaged one do look alike, but the sound one seldom looks so. Those releases too save a snapshot before each collection, so the base must rise while that is saved, or pass records that were never uploaded. And it rises once in 30 days, but for a loss or `--max-bytes`.

**Cost.** If such a cluster is lost before its next snapshot, `restore --from-archive` refuses its sound archive, and names the offsets. The file that `backup --from-archive` leaves then has everything, and gives readers no loss.

**Test.** `TestAnArchiveFromBeforeTheUpgradeWithoutItsFirstPackLacksHeads`.
