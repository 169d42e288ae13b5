# After a claim, the era that status said to save lacked its quiet shards

**Fixed.** Another history's objects in any shard hold the archive of all.

**How it showed.** An independent test of the archive recovered four shards, of which the lost nodes had written to one. After the claim, `backup --from-archive --era` failed, since the other three had lost their snapshots. A story lost 7 of that history's 13 events too.

**Cause.** Each collection looked for other histories only in its own shard's folder.

**Cost.** Removed events stay in every shard until the discard. A cluster that has had several eras lists every folder once more on each node, after each claim and each start. While another history is there, a collection takes two listings.

**Test.** `TestAnotherHistoryInOneShardHoldsThemAll`.
