# A distant node's first forwarded renewal takes so long that a short lease expires

**Open.** Rank 210: With 200 ms between nodes, the first calls that a node forwards take about ten round trips. A gRPC or HTTP holder that turns to such a node can lose a lease of a second or two. Give it a TTL of over fifteen round trips.

**Found by** an independent test of the core, with delay between real nodes.

**How it shows.** A holder with a TTL of 1 s renewed three times a second at a healthy node. All its renewals waited for 2.1 s, and got `NOT_FOUND`. Warm, they take 0.2 s. First renewals took 1.1, 3.0 and 4.0 s at 100, 300 and 450 ms.

**Cause,** by reading. A gateway sends a writer nothing until a scout's ping has come back (`clientcore/detour.go`). The forwarding lanes are dialled on demand, each way in turn, and then a channel is opened. That outlasts the fixed `ChannelDoubt` of 300 ms, so `relay/ways.go` begins again on another cold way.

**What could be done.** Keep the lane of renewals up between partners, send a gateway's work without a scout, and scale `ChannelDoubt` by the round trip. None has been tried.

**Test.** The script of this name in `test/open`.
