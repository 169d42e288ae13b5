# A directory that was made from a twice damaged pack hid some streams' events

**Fixed.** Loading a damaged pack now fails unless it gives all that the pack is listed with, so the list is narrowed before any table is made.

**How it showed.** A damaged pack is salvaged each time it is loaded. If another block had gone bad since it was last checked, or one read failed, the indexer made a table from what was left. The disk still held the newly lost offsets, and the directory lacked their names. A search by name then passed them without opening the pack: a read left out acknowledged events without an error, and a conditional append could get an old head. One bad disk was enough.

**Found by** an [independent review](../reviews/packs-and-groups.md), by reading `storage/packread.go`.

**Test.** `TestADirectoryMadeFromAPackWithNewDamageHidesNoStream`.
