# Adding a node let a full namespace pass its quota by a third

**Fixed.** A peer measures the records that the writer lacks. Until one has, the count is partial.

**Found by** an independent test of removal.

**How it showed.** A namespace that was refusing at 20 MB took 7 MB more while a new node copied its history. `used_bytes` said 21 MB, and `partial` was false.

**Cause.** The writer measured only its own disk, and called the sum known.

**Fix.** It asks a home that has the range, and knows of the same namespaces and trims (`history/scattered.go`). That message needs cluster version 5. Before `upgrade finish`, or if no home has the range, the shard counts as uncounted, which frees no room.

**Cost.** One message for each such shard and namespace.

**Test.** `TestAWriterThatLacksTheHistoryCountsItOrSaysThatItCannot`.
