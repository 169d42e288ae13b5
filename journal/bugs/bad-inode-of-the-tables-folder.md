# A bad inode at `packs/tables` stopped the node after every start

**Fixed.** A start that can't list that folder keeps its tables in `packs/tables.spare`, and makes them again from the packs.

**How it showed.** Each save of the manifest syncs the folder, and each new pack looks at it. Both failures counted as failed writes, which stop the store. So a node with all of its records stayed down for want of files that can be recomputed. Every other folder already had a spare.

**Found by** an [independent review](../reviews/packs-and-groups.md), which gave each kind of name among the packs a bad inode.

**Test.** `TestABadInodeAmongThePacksKeepsNoStoreFromWorking`.
