# A backup from the archive left out events that an older pack had

**Fixed.** If a pack is damaged, the line's other packs with those offsets are tried, from the newest. Removed events stay out.

**How it showed.** An independent test of the archive damaged a pack that a purge had written during a hold. The backup had none of the 50 events in the held one.

**Cause.** Only the newest pack for each offset was tried.

**Cost.** None.

**Tests.** `TestARestoreTakesAnOlderPackForADamagedOne`.
