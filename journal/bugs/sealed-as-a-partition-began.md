# A writer sealed working shards just after a partition had taken the epoch store from it

**How it showed.** Five nodes were split, with two voters on the small side. Three shards whose writer and a follower were both on the large side served nobody until it healed.

**Cause.** The writer missed the store's leader after 125 ms, and its neighbours only after 210 ms. In between it took their word that they had a way there, and began changes of follower that could have waited.
The partition itself can bring those on, since another node's trouble cuts a probation short.

**Fix.** A change that no append waits for begins only while the node has a link to the leader, or has been without one for 2 s, by when a relay's word is fresh (`shardlog/policy.go`).
One that begins before the node misses the leader can [still be caught](cut-off-in-a-change-of-epoch.md).

**Test.** `TestAWriterThatHasJustLostTheLeaderSealsNoWorkingShard`.

**Cost.** A node that loses only its link to the leader puts off such changes, handovers included, for 2 s.
