# A directory from before the fixes was taken, and its Raft log replayed by other rules

**How it showed.** An independent tester of the operator's tools found it. Six nodes of ad4b8b0 were stopped, and started with the new binary. At one version of the map, 23 of 32 shards had different homes on different nodes, and status listed no problem. After an earlier `accept-loss`, it listed a loss that had never happened.

**Cause.** The fixes had changed what some entries do to the map, and the directory's format was still 1. Each node replays its log from a snapshot of its own.

**Fix.** The format is 2, so a node refuses the old directory, and leaves it as it is.

**Test.** `TestADirectoryOfTheFirstFormatIsRefusedAndLeftAsItIs`. The tester's old directories are now refused. No test notices a later change to those rules: a comment at `Map.Apply` says what it needs.

**Cost.** No cluster from before this can be upgraded in place, even one that would have replayed alike. It takes a backup and a restore.
