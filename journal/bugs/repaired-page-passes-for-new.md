# Under `--max-bytes`, old records that repair had copied passed for new, and newer ones were deleted first

**How it showed.** Seed 194140134245 at 272d62b broke L3: a record was trimmed though no home had the limit's worth of records that were as new.

**Cause.** Repair copies backwards, and dates each page by the one before. A gap's first page was dated by the record after the gap, or as new if the disk had none. That may be hours too late.
The checker allows one such page for each shard. Here a node had repaired one shard twice, and two pages of three seconds ago outlasted another shard's newer records, which then went on every node.

**Fix.** If any node has a limit, repair first asks a peer for the gap's last write, only to learn its age. The shard then waits for its turn by that. Dating the page as it arrives would not do: the real disk wants its backfills newest first.

**Tests.** `TestAQuietShardsRepairedRecordsDoNotOutlastNewerOnes` gave up 12 of the newer events before, and passes on twenty seeds. The seed passes too, though any change of timing might do that. The checker is unchanged.

**Cost.** Under `--max-bytes`, one more round trip for each gap that is repaired. No format changed. A page still has one date, and a real disk knows an age only to within about a file.
