# A file that couldn't be opened or read was not repaired, or kept its node from starting.

**How it showed.** One bad sector in `raft/`, or one bad inode in `log/`, ended every start. On a running node, the records of a log file that couldn't be opened stayed held, with a clean status.

**Cause.** Only EIO and ENOENT counted as damage, not everywhere, and never from opening a file. ext4 and XFS report a bad inode with other errors, and such a file can't be replaced or removed either.

**Fix.** Any error from opening or reading is damage, except those that are about the process, such as a lack of descriptors, memory or rights. A log file that a running node may no longer read is no copy either. The Store does without a name whose inode is bad: it keeps that index in memory, saves that checkpoint under a spare name, or uses the other copy of the identity. A disk on which neither identity can be read becomes a new member, as one with two bad checksums did.

**Tests.** `TestABadSectorIsDamage`, `TestABadInodeIsDamageAndKeepsNoStoreFromWorking`, `TestALogFileThatCannotBeOpenedLeavesHeld` and `TestADiskOnWhichNeitherIdentityCanBeReadIsANewMember`.

**Cost.** A bad inode is found again at each start, until the file system is mended. The first version of this [took a read that failed once for damage](passing-read-error.md). Bad inodes of directories and identities had [a fix of their own](bad-inode-stops-a-node.md).
