# A bad inode of a directory, or of an identity that must be written, still stops its node.

**Open.**

**How it shows.** A node doesn't start if `log/` or `checkpoints/` can't be listed. One whose `identity.0` or `identity.1` has a bad inode runs on the other copy, but stops if it must draw a new identity. It says why, and nothing is lost: mend the file system, or replace the disk.

**Cause.** A bad inode can't be renamed, replaced or removed, and these names are fixed.

**Why it is left.** No fix was tried. A spare directory would need a rule for when the first comes back. Writing only one identity would let the old one win once the file system is mended, since the first good copy counts as the newest. Both need a change of format.

**Tests.** `TestADirectoryThatCannotBeListedIsDamage` and `TestAnIdentityIsRenewedBesideABadInode`, which are expected to fail.
