# `tideline read --max-staleness` stated its first page's staleness, though a staler replica had ended it

**How it showed.** An independent tester of the clients found it. With one follower cut off from the other nodes, 4 or 5 of 30 reads printed 5,000 of 5,100 events and stated a staleness under a second. The missing 100 had been acknowledged over 5 s before.

**Cause.** Each page may come from another replica. A later page from the follower had no more to give, so the read ended short of the first page's end, and still stated the first page's bound.

**Fix.** A read that is ended short in this way states the staleness of the replica that ended it. No such read of 30 is wrong now. The other places that join pages were read and need no change: `ReadLast` goes backward from its first page's end, which a node must have reached before it answers; backup and restore read linearizably; a prefix's listing states its stalest shard; and the gateway and the examples join no pages.

**Cost.** None.

**Test.** `TestAReadThatALaggingReplicaEndsStatesThatReplicasStaleness`.
