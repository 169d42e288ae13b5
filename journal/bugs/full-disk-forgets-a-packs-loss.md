# A full disk claims a pack's lost records again after a restart

**Open.** Rank 172: A disk that has no room at all when it finds damage in a pack forgets which records it lost, if it restarts first. They count as a copy until a read or the scrub meets them again. No read gives wrong data.

**How it shows.** The author of [an earlier fix](a-packs-loss-was-shown-before-it-was-saved.md) found it. `Held` shows the holes, and after a power cut lists the whole pack.

**Cause.** `recheck` narrows the pack in memory though the manifest could not be saved.

**What could be done.** Keep room for one manifest, or check every pack before a disk that starts damaged is called whole. Hiding the loss until there is room would count the bad copy for longer.

**Test.** `TestALossThatHeldHasShownOnAFullDiskSurvivesAPowerCut` is expected to fail.
