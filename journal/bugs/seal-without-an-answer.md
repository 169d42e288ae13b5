# In a one-way partition, a node sealed working shards that it could not close

**How it showed.** A firewall kept three of five nodes from reaching the other two, which were voters. Of 14 shards whose writer and a follower could talk, 8 were down until it healed. In an ordinary partition all 14 served.

**Cause.** A recovery sent its seal to every replica, even those that it did not hear. They obeyed, and their answers were lost. They had no way to the epoch store, so they could not close the epoch either.

**Fix.** A seal goes only to a replica that is in reach (`shardlog/seal.go`). Safety does not depend on who is asked.

**Tests.** `TestNodesThatHearNoAnswerSealNoWorkingShard`, and `make sim-cuts`.

**Cost.** A replica that comes back is sealed after an exchange of heartbeats, and no longer before it.
