# `restore --unsure drop` left out acknowledged events, and told no reader

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** A saved cursor from before a lone directory's unsure events went on without a resync, and their stream read as whole.

**Cause.** Only a recovery's unsure events have a loss after them.

**Fix.** The restore gives the shard a loss in their place.

**Test.** `TestReadersMeetALossWhereARestoreLeavesOutWhatIsUnsure`.

**Cost.** Every stream of that shard meets the loss.
