# A survivor didn't mend from the packs of an era that its map lacked

**Fixed.** Mending takes the packs of an era that had claimed the missing one, in a history that this cluster has since given up. A damaged pack that no disk has is now mended whenever the bucket has a sound spare, and a discard refuses to delete a spare that is needed.

**How it showed.** A review found it by reading, and a check of the promises showed it. The lost nodes had restarted, claimed the archive and purged a pack. The survivor couldn't read that pack's other events, and its own claim deleted them.

**Cause.** Any unknown era was taken for a copy's, whose packs may lack events that only the copy has removed.

**Cost.** Mending reads the other eras' newest snapshots. Events that the lost nodes had purged stay gone.

**Tests.** `TestASurvivorMendsFromThePacksThatTheLostNodesPurged`.
