# A restore left out an era that had no sound snapshot

**Fixed.** Any object shows its era. One that no sound snapshot knows counts as a loss, and its packs follow the last known era's if their numbers allow. So `restore` refuses, and `backup --from-archive` saves them.

**How it showed.** An independent test of the archive flipped a bit in the only snapshot since a restart of all nodes. The restore exited 0 with 100 of 200 events.

**Cause.** Eras were known only by their sound snapshots.

**Cost.** None.

**Tests.** `TestARestoreNoticesAnEraWithoutASoundSnapshot`. The case that showed it is now refused for its unclaimed restart alone, so it was adapted: it restores without `--era`, and with it after a refusal. A first version that always gave `--era` [also passed on the old code](../reviews/tests-of-archive-fixes.md).
