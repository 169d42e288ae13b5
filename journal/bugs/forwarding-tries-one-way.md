# A node that forwarded calls tried only one way to the writer, and kept to a dead one for a second

**How it showed.** With one link between two nodes cut, a node's gRPC and HTTP calls to the other's shards could fail until it healed, while its pulse went on. The same happened when only a forwarding lane was dead. Where it did go round, renewals first waited for over a second, and leases of 1 s were lost.

**Cause.** The way was chosen by heartbeats alone. That took the target's last word on its links, which was as old as the cut, and always picked the first member. Requests that were under way, and all that followed them, stayed on the direct channel until it broke.

**Fix.** `forward/ways.go`. A forwarder remembers for 5 s which ways have failed each lane, and tries the others in turn. Only a member's own word on the target counts. Renewals leave a channel that has acknowledged nothing for 300 ms, unless most nodes are overloaded. Writes and reads leave it if its other end is suspected too. A member that can't pass a request on says so at once, and a client that can't dial the target asks again after 100 ms instead of 500.

**Tests.** `TestAGatewayGoesRoundACutThatBeganWhileTheThirdNodeWasAway`, `TestAGatewayFindsAnotherWayInTimeForTheShortestLease` and `TestAGatewayGoesRoundADeadLaneOfWritesOrReads`.

**Cost.** After a way has failed, requests take an extra hop for up to 5 s, and a watch until it next moves. A direct lane that stays dead is tried every 5 s, which delays renewals by 300 ms and other calls by 1 s. A write that is sent another way can end as unknown where it would have been refused.
