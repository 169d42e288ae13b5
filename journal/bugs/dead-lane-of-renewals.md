# A gateway's holder lost its lease when the writer's lane of renewals was dead from every node

**How it showed.** Five nodes, a TTL of 1 s, and heartbeats that passed. The lease expired 1.4 s after the fault.

**Cause.** A forwarder tried one member after another, for 300 ms each, but always on the same lane. It says that it is stuck only once it has tried them all, which was too late.

**Fix.** `Bypass` in `forward/ways.go`. If a channel of renewals is in doubt while heartbeats pass both ways, renewals to that member take the control lane for 5 s. Not while most nodes are overloaded.

At first that went by heartbeats alone, and a far member's need a second to show a cut. A second independent review found that renewals then tried the control lane of a link that was cut:
among 14 nodes one took 717 ms instead of 307, which is about all the time that a lease of 1 s has. So a channel is opened on the control lane 50 ms earlier, and renewals move only if it has been answered.

**Test.** `TestAGatewayFindsAnotherWayInTimeForTheShortestLease`, with dead lanes from and to every member, among 5 and 14 nodes. Each of its cases must now renew within 400 ms.

**Cost.** Meanwhile heartbeats can wait behind up to 256 KiB of one forwarder's renewals. Nodes accept channels on the control lane. If that takes over 50 ms to answer, other members are tried first.
