# Repair took minutes to mend a few damaged packs

**Fixed.** Repair joins gaps that are at most 64 records apart into one page, and copies the records between them again.

**How it showed.** The audit flipped 20 bits in each of eight packs. Two minutes later the node still lacked 5,982 records, and the audit failed. A pack is sorted by stream, so a bad block leaves a tiny gap for each write in it. Repair took one gap at a time, with two fetches and a sync for each. No second disk may fail meanwhile.

**Why 64.** With small records a block has hundreds, so its gaps are many and close. With large ones they are few, and what lies between is costly to copy. We tried no other number. Copying a peer's whole pack would not do, since it may have records that were never committed.

**Found by** an [independent review](../reviews/packs-and-groups.md).

**Test.** `TestRepairMendsManySmallGapsWithFewPages`.
