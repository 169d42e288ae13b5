# A bad inode of a directory, or of an identity that must be written, stopped its node.

**How it showed.** A node didn't start if `log/` or `checkpoints/` couldn't be listed. One whose `identity.0` or `identity.1` had a bad inode ran on the other copy, but stopped if it had to draw a new identity. Nothing was lost.

**Cause.** A bad inode can't be renamed, replaced or removed, and these names were fixed.

**Fix.**
- A directory that can't be listed twice, with a test of the device in between, is damage. It is left as it is, and the node works in `log.spare/` or `checkpoints.spare/`, which repair fills. The first start that can list it again moves in the spare's log files and newer checkpoints, and removes the spare only if it took them all (`storage/sparedir.go`).
- Before one identity is written alone, the other gets an empty file beside it, such as `identity.0.outdated`. That copy then counts as damaged until it has been written again, so it can't win once the file system is mended.

**Tests.** `TestADirectoryThatCannotBeListedIsDamage`, `TestAPowerCutWhileASpareDirectoryIsTakenBackCostsNothing`, `TestAListingThatFailsOnceIsNoDamage` and `TestAnIdentityIsRenewedBesideABadInode`.

**Cost.** The data directory has new names, which an older version ignores. What is in a directory that can't be listed takes room, and is of no use until a start can list it. [A bad inode beside a lost identity](bad-inode-and-lost-identity.md) has a fix of its own.
