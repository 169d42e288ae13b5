# A deletion that a floor had passed was forgotten, and its events stayed on every disk

**Found by** an independent test of storage.

**How it showed.** A quota's floor passed a deletion before its purge was due. After 121 s the event was still on three disks.

**Cause.** The state forgets a trim once a floor has passed it. But a floor made a pack due only when it passed the pack's end.

**Fix.** The disk is also given the floors that stand for forgotten trims, and writes again the packs that they rest in. Checkpoints have those floors, so a node that was away does so too.

**Test.** `TestAForgottenDeletionLeavesAPackThatTheFloorRestsIn`.

**Cost.** While a shard forgets trims, one pack for each namespace is read and perhaps written again, at most once in three times `--pack-after`.
