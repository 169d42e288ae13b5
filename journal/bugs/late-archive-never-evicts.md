# Eviction stopped at an archived pack of over 256 epochs

**Fixed.** If a look for evictable records ends inside the first archived pack, the next goes on from there.

**How it showed.** An independent test of the archive gave `--archive` and `--local` to a quiet shard that had had 270 epochs. All was uploaded, nothing was evicted, and status was clean.

**Cause.** Two fixes met. A look walks at most 256 stretches of the disk's packs. One fix let an upload go further than that, and another let only whole packs be evicted. So the same span was tried for ever.

**Cost.** Such a pack waits one more look for each 256 stretches. A walk without a bound would hold up the node's turn.

**Test.** `TestAPackOfHundredsOfEpochsIsEvicted`.
