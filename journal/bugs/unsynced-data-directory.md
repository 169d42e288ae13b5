# A power cut could take a whole data directory, if the start that made it had failed.

**How it showed.** An independent review failed the sync that follows the making of a data directory, or of [its `successor/`](bad-inode-and-lost-identity.md). The next start worked there, and confirmed records. After a power cut the directory was gone. That was on the tests' file system in memory, which keeps only the names that were synced. It was not tried on a real one.

**Cause.** Only the start that made a directory synced its parent. One that is killed in between, or an operator's `mkdir`, leaves the same.

**Fix.** A node syncs the parent whenever it finds no identity, before it writes one.

**Test.** `TestADirectoryThatAFailedStartMadeOutlastsAPowerCut`.

**Cost.** One more sync at a first start. It is left out if the node may not open the parent. Directories further up are still synced only by the start that makes them.
