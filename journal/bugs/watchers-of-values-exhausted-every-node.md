# Watchers of values exhausted every node's memory

**Found by** an independent test of the limits.

**How it showed.** Three nodes had 100 MB of values, and 80 clients watched them all. The nodes passed 1.5 GiB within 5 s, whatever `--max-token-memory` said, and again after each restart. None of 20,480 snapshots arrived.

**Cause.** Each watcher got its own encoded copy of each shard's values. One that was over a page waited in a queue that charges only for pointers, since it was made for the registry, whose pieces are shared. The copy was one piece, so it was never really paged. A list encoded a whole shard's in one turn too.

**Fix.** Values are listed in chunks of 16 KiB that are copied on write (`cursors/values.go`). A snapshot points into those, and a piece is encoded when it is sent, with the doubts that the map had at the snapshot. Lists go in pages as well. Clients have always taken any number of pieces.

In the same test the largest node had 416 MiB, and all snapshots arrived in 19 s.

**Cost.** About 32 more bytes of memory for each value. The first write to a chunk after a snapshot copies up to 128 pointers. A large list now waits for the bulk budget, as the registry's does.

**Tests.** `TestListsAndWatchesOfManyValuesComeInPages`, `TestListsShareTheValues` and `TestAListStaysAsItWasTakenWhateverChangesLater`.
