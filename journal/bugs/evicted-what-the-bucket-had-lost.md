# The disks gave up records that the bucket had lost

**Fixed.** Eviction is a job that first reads the last byte of each pack, and it ends at a pack's end.

**How it showed.** An independent review emptied the bucket between an upload and its eviction. All three disks then dropped the only copies.

**Cause.** Eviction trusted a read-back that was as old as `--local`. Only the hourly collection could stop it, and what that found was forgotten at a restart or when another home took over.

**Also.** Mending stopped at the first missing pack. If that one was evicted, the later ones were never uploaded again, though the disks had them. An evicted pack now stays listed, and the volume is cut after it.

**Test.** `TestNothingIsEvictedThatTheBucketHasLost`, and mutant A2d.
