# A disk with no room forgot which records a pack had lost, if it restarted

**How it showed.** The author of [an earlier fix](a-packs-loss-was-shown-before-it-was-saved.md) found it. `Held` showed the holes, and after a power cut listed the whole pack.

**Cause.** `recheck` narrowed the pack in memory though the manifest could not be saved.

**Fix.** It then makes an empty file as a flag, which needs no block, and a start checks each flagged pack before it says what the disk holds. Removing the manifest would have forgotten the other packs' losses too. A file system that can't even make an empty file leaves the damage to the scrub, as [any rot](status-clean-beside-rot.md).

**Test.** `TestALossThatHeldHasShownOnAFullDiskSurvivesAPowerCut`.
