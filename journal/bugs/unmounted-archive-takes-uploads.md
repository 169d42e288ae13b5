# A mount point without its mount took uploads, and the disks evicted

**Fixed.** Once the disks rely on the archive, a bucket with none of the cluster's markers counts as down. Every job looks first.

**How it showed.** An independent test of the archive unmounted a directory that three nodes shared. Two packs went to the disk beneath, and were evicted. With the mount back, a read stopped after 100 of 300 events.

**Cause.** Only a missing path counted as down. A mistyped prefix is the same mistake, so the rule holds for every kind of bucket. Remembering the directory's device would not outlive a restart.

**Cost.** A listing for each job. With `--local`, a bucket that has lost every object is filled again only once the operator has made a marker in it. Without `--local` nothing changes.

**Tests.** `TestABareMountPointTakesNoUploads`. `TestNothingIsEvictedThatTheBucketHasLost` wanted eviction to go on by itself into a wholly empty bucket, which is this bug. It has the same checks now for a bucket that has lost the shard's objects, and for an empty one with the operator's marker.
