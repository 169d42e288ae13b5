# A node that had lost both identities didn't start if what it had to set aside had a bad inode.

**How it showed.** Neither identity could be read, and one of them, or a directory of data, had a bad inode. The node said why it stopped, and nothing was lost.

**Cause.** A new member sets the old one's files aside, and a bad inode can't be renamed. Nor could it be left in place, as [a bad inode alone](bad-inode-stops-a-node.md) is: once the file system was mended, the node would take up the old identity, or another cluster's records.

**Fix.** The node sets aside what it can, and makes `successor/` its data directory. Every later start uses that if it is there, so what was left behind is never read again. As before, a log that was set aside together with its label is taken back if the node joins that cluster.

**Tests.** `TestADiskWithABadInodeAndNoIdentityIsANewMember`, `TestWhatCouldNotBeSetAsideIsNeverTheNewMembers` and `TestANewMemberBesideABadInodeTakesItsClustersLogBack`.

**Cost.** A new name in the data directory, which an older version doesn't know: it would start as another member. A log that has the bad inode, or whose label has, is not taken back, and takes room until it is deleted. A bad inode of `successor/` itself stops the node, as one of the data directory does.
