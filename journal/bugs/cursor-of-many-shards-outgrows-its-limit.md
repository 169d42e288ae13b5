# With over 7,000 shards, a cursor of a prefix couldn't be saved after a whole restart

**Found by** an independent test of [the leap at every cold start](../leaping-after-a-doubtful-end.md).

**How it showed.** On real nodes with 8,192 shards, the cursor had 76,483 bytes after a power cut, and a saved one may have 65,536. `watch --name` said so, and its next run repeated events.

**Cause.** A cursor had each shard's offset in full, which takes 7 bytes after a leap.

**Fix.** The shards land within seconds of each other. So a cursor that would be too long to save has each offset as its difference from the one before, which takes about as much as an offset without a leap (`place/place.go`).

**Cost.** A Go client or a node of an earlier release refuses such a cursor, and says to upgrade. Every cursor that could be saved before is as it was.

**Test.** `TestACursorOfThousandsOfShardsCanBeSavedAfterALeap`.
