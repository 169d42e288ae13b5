# An archive from before the upgrade hides that it has lost its oldest packs

**Open.** Rank 161: If a shard's newest snapshot is from before `upgrade finish`, and its oldest packs are missing and have only expired events, `--from-archive` succeeds without those streams' heads. Let nothing but the cluster delete objects.

**Found by** an independent review of the tests that [the fix for newer archives](archive-without-its-first-pack-forgets-heads.md) had changed.

**Cause.** Earlier releases delete those packs themselves, and save no snapshot for that.

**Why it stays.** The sound archive and the damaged one have the same objects, so to refuse one is to refuse both.

**Test.** `TestAnArchiveFromBeforeTheUpgradeWithoutItsFirstPackLacksHeads` is expected to fail.
