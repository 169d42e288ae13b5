# One dead lane between two nodes stopped a shard, and nothing named it

**How it showed.** Heartbeats passed, but the replication or the bulk lane did not, as when a firewall or an expired certificate stops only new connections.
A writer whose lanes to both followers were dead kept its shard, and committed nothing. With nodes to spare, its epochs changed without end.
A failover that had to copy a tail over a dead bulk lane waited for ever, and status listed no problem.

**Cause.** Only the control lane was watched, and each kind of message had only one way to go.

**Fix.** Partners send each other an envelope on both lanes five times a second (`detector/lanes.go`). A node whose lane has brought no byte for about a second, while heartbeats came, says so in its own.
The sender then uses the other of the two lanes, or the control lane if both are dead, until the lane works again. Status names the lane and its sender, and the transport logs the failure of any lane.

At first the transport counted only a lane's newest connection. A node that woke from a pause could greet one that had been given up after the one that replaced it,
and then found the lane dead for good: `make audit` waited three minutes for a clean status. A lane's connections now share one count.

**Tests.** `TestALaneShowsItsInflowThoughALaterConnectionHasEnded`, `TestAShardGoesOnBesideDeadLanes`, `TestAFailoverGoesRoundADeadBulkLane`, `TestEpochsRestBesideDeadLanes`, and `make sim-cuts LANES=data`.

**Cost.** The bulk connections between partners stay open, and carry five small envelopes a second. While a lane is dead, old records can delay new ones, and while both are, heartbeats.
Heartbeats have a new field, and the protocol between nodes is version 8. Lanes between nodes that share no shard are not watched: a fetch there times out, and asks the next node.
