# A node that has lost both identities doesn't start if what it must set aside has a bad inode.

**Open.**

**How it shows.** Neither identity can be read, and one of them, or a directory of data, has a bad inode. The node says why it stops, and nothing is lost: mend the file system, or replace the disk.

**Cause.** A new member sets the old one's files aside, and a bad inode can't be renamed.

**Why it is left.** [The fix for a bad inode alone](bug-bad-inode-stops-a-node.md) takes a directory back once it can be listed. Here that could bring in another cluster's records. No code was tried.

**Test.** `TestADiskWithABadInodeAndNoIdentityIsANewMember`, which is expected to fail.
