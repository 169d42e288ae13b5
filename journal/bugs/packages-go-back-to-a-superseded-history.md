# A package that has written to a later history goes back to nodes that were given up

**Open.** Rank 101: After a `recover` without TLS, or a move by copying, a TypeScript or Python client that has used the new history still writes to old nodes that run cut off from it, if it has their addresses. The new history never gets those writes. Stop such nodes first.

**Found by** [an independent review](../reviews/of-what-no-system-can-do.md) of [two histories that both serve](two-histories-serve-until-they-meet.md), of which this is the part that can be fixed. It showed on real nodes, with Python and a `recover`. TypeScript and the move are by reading.

**Cause.** A package never learns a node's history. The Go client does, refuses an older one, and with TLS [stops its nodes](../notices-of-histories.md). After a `recover` with TLS no token is good on both sides, so a package can't use both.

**What could be done.** Have every gRPC and HTTP answer name its node's history in a header. A package sends the latest that it has seen with each call, and a node that doesn't descend from it answers `UNAVAILABLE`. That only refuses the caller, so it needs no signature and no TLS. ZooKeeper does the like with the last zxid that a client has seen.

**Test.** `make test-open BUGS=packages-go-back` expects the script to fail.
