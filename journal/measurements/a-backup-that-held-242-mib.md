# A token's backups once seemed to hold 242 MiB

`TestNoCallMakesANodeHoldOverThreeTimesItsTokensMemory` failed once for `Backup`, at 5d2fd980, on a machine so starved that the nodes were silent for most of a second. The limit is 192 MiB.

It was not reproduced. Three whole runs gave 64 to 68 MiB, and twelve of the last calls alone 18 to 27, eight of them with nodes frozen at random. The node's log shows reads of up to 109 ms in one turn at that time, and the case before it floods `Status`. So our guess is that those answers were still held. A status now also lists each shard's skips, which makes it larger after many changes of epoch. The test is unchanged.
