# A thaw made the epoch store's leader send the same entries 230 times

**Found by** an independent study of the longest waits.

**How it showed.** After a node had been frozen for 12 s, the leader sent it 221 to 246 appends, 21 to 27 MB, in one turn. It stalled for up to 380 ms, and once lost its own shards for that.

**Cause.** The node answered all its old heartbeats when it woke. Raft takes each such answer as a sign that the entries which it last sent are lost, and sends them again.

**Fix.** A heartbeat carries a count of what its follower has been sent, and the answer echoes it. The leader heeds only an answer to a heartbeat that followed the last sending (`epochstore/beats.go`). Raft has always echoed that field, so older nodes do too. At most 1 MiB of entries is in flight to a follower.

A trial that heeded one answer in 25 ms also ended the flood. It would still have sent a slow follower its entries forty times a second.

**Cost.** None was found.

**Test.** `TestANodeThatThawsIsSentEachOfTheStoresEntriesAboutOnce`.
