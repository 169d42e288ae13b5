# Discarding an earlier era could delete the snapshot that a restore needed

**Found by** an independent test of the fixes, as a lead.

**How it showed.** In a unit test, the present era's only snapshot was ahead of the packs, and the discard listed the earlier era's all the same.

**Cause.** It asked only that the present era had some snapshot.

**Fix.** It refuses until the packs reach one.

**Test.** `TestAnEarlierErasSnapshotIsDiscardedOnlyOnceThePacksReachALaterOne`.

**Cost.** None.
