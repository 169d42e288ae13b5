# `status --check` passed though the nodes in `--addr` were two clusters

**How it showed.** A check from outside had a wiped zone found a second cluster, and an old disk rebuild a second epoch store. Each time, status with every node in `--addr` said "No problems".

**Cause.** Status judged only the members of the newest map. Any other node was listed as joining if it answered, and not at all if it refused the client as one of another cluster. A client that already knew the members didn't ask it, which could also hide a silent address from `accept-loss`.

**Fix.** Status always asks every address that it was given. It lists a problem for a node that has another cluster's map, has a map and is no member, or refuses the client like that.

**Tests.** `TestStatusFailsForTheNodesOfTwoClusters`, `TestASecondClusterOrStoreIsAProblem` and `TestStatusStillAsksAnAddressThatIsNoMember`.
`TestALossOfTheEpochStoreIsNotBelievedOnAnOldMap` has a node of another cluster, and now wants this problem as well.

**Cost.** An address that was given and drops packets makes each status take 2 s, even if it is no member.
