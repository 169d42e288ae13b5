# A restore into other shards gave a group events from before its start

**Found by** an independent test of the fixes.

**How it showed.** A group was to start in an hour. After a backup under load and a restore into more shards, it got events of now.

**Cause.** The restore put every event that the group had yet to scan in a backlog, and only the scan looks at times.

**Fix.** Such events don't count as due.

**Test.** `TestOtherShardsGiveAGroupNoEventFromBeforeItsStart`.

**Cost.** None.
