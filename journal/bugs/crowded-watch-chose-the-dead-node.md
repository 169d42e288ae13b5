# After a failover, some deliveries waited about 700 ms

**Fixed.** A client chooses no follower that has just lost all its shards, or that the nodes say is silent.

**How it showed.** In some runs of `silent.json` and `failover.json`, the longest delivery wait was 650 to 700 ms while appends waited about 100.

**Cause.** A writer turns away further watchers of a name that has 256, and each then picks a replica at random. After a failover the dead node stays in the route as a follower for 650 ms, and the client's link to it still seems healthy. So a third of those that the new writer turned away went there, and stayed until the next route. The client had left such a node only once, before those answers came. It showed only if such a name changed in that time.

**Evidence.** We found this by reading, and `TestACrowdedWatchAvoidsTheWriterThatHasJustFailed` stages it. No such wait of a real run was traced, so there may be another cause too. None came in some twenty runs afterwards, but nor did one in the few runs without the fix.
