# Tokens: where they live and who checks them

Every node must check a token on every request, with no quorum and next to no cost, and a revoked token must stay revoked.
The options below were weighed on paper. Only the chosen ones were built.

## Serials, not tombstones

Tokens are in the map, which every node already has. But proposals are repeated and delayed, so a late "create" could follow its own "revoke".
A tombstone for each revoked token would stop that, and make the map grow for ever.
Instead a creation names the next serial, and does nothing once the counter has passed it. A revoked token is simply deleted.

The serial is also in the token's text, which settled a second problem. A node that is behind can't tell a new token from a wrong one by its hash.
If it said "denied", the client could believe no denial, and a watch with a revoked token would hang instead of ending.
With the serial it says "try again" above its counter and "denied" below, so a denial is final.

## Beside the node, not in it

The first plan was to check in `node.Session`. The gRPC service and HTTP would then have needed a second check, and a stranger's frames would have reached the node's one thread.
So the node only keeps tokens, and `guard` checks them for every way in. A session is not given to the poller until its Hello is good.
Rights never change, so a request is checked against what the Hello found: 27 to 33 ns for the last of three prefixes (`BenchmarkRequest`, on a machine with a load average over 100).
The price is that the simulator doesn't exercise tokens. Tests on real processes do.

The gateway has one client for all its callers, with the node's certificate. A client for each token would have left the check in the session alone, and cost connections to every node for every token. With forwarding it costs none, and [that is how it works now](gateway.md).

## The first token

A root token in a file or a log is one more secret to leak, and a cluster that is open until its first token is a race.
Whoever has a node's key can already join and vote, so that key makes tokens too. Nothing new has to be guarded.

## What went wrong

- **TLS under the poller.** The port closed each connection when its handler returned, which does nothing to a socket that the poller has taken. Closing a `tls.Conn` marks it closed and writes a goodbye, so every session would have died at its start. Found by reading; a handler now says `Keep`.
- **The gateway starved its own callers.** Its session first had the same limit on subscriptions as a token. In the test of limits, one token took its two streams, and an admin's watch got 403: the two had used up the gateway's. It now has no limit, since each of its callers has one.
