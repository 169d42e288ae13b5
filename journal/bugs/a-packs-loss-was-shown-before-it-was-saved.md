# A power cut could make a disk claim records that it had reported lost from a pack

**Fixed.** `recheck` now saves the manifest with the loss, and only then takes the records out of `Held`.

**How it showed.** `TestDamageToAPackCostsOnlyTheWritesInOneBlock/scrub` failed once in CI: `after a restart the disk holds [{0 600}], not [{0 48} {51 99} ...]`.

**Cause.** The scrubber narrowed the pack in memory and then saved the manifest. After a power cut between the two, the disk still knew that it was damaged, but listed the whole pack. The node would find nothing to repair and clear the damage, so the bad block counted as a copy until a read or the scrub met it again. No read could return wrong data, because each block has a checksum.

On a disk with no room for a manifest, an empty file flags the pack, and a start checks it first. `TestAPacksLossOutlastsAPowerCutWithoutRoomForAManifest` shows that.

**Test.** `TestALossThatHeldHasShownSurvivesAPowerCut` cuts the power at the first operation on the manifest after `Held` has changed. It failed every time before the fix.
