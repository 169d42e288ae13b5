# A start on a nearly full disk threw a sound Raft log away as damage, or never ended.

**How it showed.** With room for Pebble's first table but not for its manifest, a node set its Raft log aside and began an empty one. When all three did, the cluster was gone. With no room at all, a node ignored SIGTERM and spun, or hung in its start. With a few inodes it failed to start.

**Cause.** Storage told damage from a refusal by looking for an errno in Pebble's error, and Pebble prints some causes as plain text. Pebble also retries a failed flush for ever, and its `Open` and `Close` wait for that.

**Fix.** Pebble's words no longer decide anything. The file system that it is given (`pebblefs.go`) remembers each failed write, and each failed read that is about the process and not the file. After one, the log is never set aside. A flush that was refused ends that database, which can then change no more names. A start that finds no room reads the log without writing, and leaves the rest to the first save, which waits. A failed sync of the directory, at which Pebble panicked, stops the node like any other.

The first version of this left Pebble open when the last sync of a start failed. Its clean-up then removed a file under the next start, which took that for damage: the first test below failed once in some hundreds of runs. Now every failed start closes it, and waits for the changes under way (`TestAStartThatFailsLeavesNothingAtWork`).

**Tests.** `TestAWriteThatFailsAtTheStartIsNotDamage` and `TestAStoreStartsAndStopsWhereverTheRoomRunsOut` refuse each write of a start in turn. `TestAStoreStopsWhileItsFirstSaveWaitsForRoom` is the SIGTERM. They replace `TestPebblesFatalErrorKeepsItsCause`, which tested the parsing of Pebble's words.

**Cost.** None. A node that is stopped while a write waits for room still exits with status 1, and says why.
