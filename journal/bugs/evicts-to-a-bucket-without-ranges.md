# The disks evicted to a server that ignores Range

**Fixed.** An answer with other bytes than were asked for counts as an outage, and an eviction also opens each pack by ranges, as a reader does.

**How it showed.** A review of the design ran a cluster on such a server. The disks evicted, status was clean, and none of 1,600 events could be read.

**Cause.** minio-go accepts a 200 in answer to a ranged request, so an object's first byte passed for its last.

**Cost.** A small read more for each evicted pack.

**Tests.** `TestAServersFaultIsNotDamage` and `TestNothingIsEvictedToABucketThatGivesOnlyWholeObjects`.
