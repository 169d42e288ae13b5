# A gateway's holder lost its lease when the writer's lane of renewals was dead from every node

**How it showed.** Five nodes, a TTL of 1 s, and heartbeats that passed. The lease expired 1.4 s after the fault.

**Cause.** A forwarder tried one member after another, for 300 ms each, but always on the same lane. It says that it is stuck only once it has tried them all, which was too late.

**Fix.** `Bypass` in `forward/ways.go`. If a channel of renewals is in doubt while heartbeats pass both ways, renewals to that member take the control lane for 5 s. Not while most nodes are overloaded.

**Test.** `TestAGatewayFindsAnotherWayInTimeForTheShortestLease`, with dead lanes from and to every member. Each of its cases must now renew within 400 ms.

**Cost.** Meanwhile heartbeats can wait behind up to 256 KiB of one forwarder's renewals. Nodes accept channels on the control lane.
