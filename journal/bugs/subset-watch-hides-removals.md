# `tideline watch --subset` never said that an instance had gone

**How it showed.** An independent test of the registry deregistered both instances of a subset, and saw no line for either.

**Cause.** A subset's changes are snapshots, which had no line of their own. As text, a resync went only to standard error, so a COMMAND missed every removal in a gap.

**Fix.** Each snapshot of a shard after its first is a resync. As text, a watch of instances or values prints `resync shard N`, and then `removed` for each name that it had printed and that is gone. A resumed run cannot name what an earlier run printed, so its reader must act on `resync`. By prefix that takes `--json`, whose lines have the shard.

**Cost.** The command keeps the live names in memory.

**Test.** `TestALaterSnapshotTellsOfWhatItLeavesOut`.
