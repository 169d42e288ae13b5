# The Go client lost leases while it kept to a link that looked well

**How it showed.** In three ways, with the cluster at work:

- Its links were to nodes that were cut off together. They answered, so it never dialled the new writer.
- Its own appends were in the way on a slow link. Renewals passed them in the client's queue, but not in the socket.
- Behind a load balancer, its one node was cut off and answered pings. It never dialled again, and all its other work failed too.

**Cause.** The client looked for another way only when a link fell silent, or after ten refusals of one call, which a renewal never lives to see.

**Fix.** `session/renewal.go`: a renewal that has timed out, or waited a sixth of its TTL, is also sent through another node, on a connection that carries nothing else. If that brings no answer, the next node is tried. The client also dials more members then, and when any call has been turned away for half a second. `session/cutoff.go`: a pong says whether the node is cut off from any shard, and a client with `OnlyAddrs` whose work is stuck dials again.

**Tests.** `TestAHolderLooksForANewWriterThoughItsLinksAreWell`, `TestAHoldersOwnAppendsDoNotCostItsLease` (slow), and `session/renewal_test.go`. The harness of the session's tests now keeps the side link's requests apart, so that the older tests go on counting those of the other links.

**Cost.** The session protocol has a new field, `cut_off`. A client with late renewals has one more connection, sends each of them twice, and replaces that connection up to twice a second while they get no answer. A client with `OnlyAddrs` pings once a second, and reconnects every 3 s while it has work for a shard that is down.
