# gRPC streams against framed TCP, for the Go client

**The problem.** Harborline's machines each send about 20 appends a second to each
node, so nothing can be batched on a connection, and the cost of one message decides
everything. The baseline carried each session on a gRPC stream. At full scale it kept up
only with a backlog of a quarter of a second, and once not at all.

**Both sides.** The messages are the same protobufs.

- *gRPC* (8525fb3; removed in 6e0df4d): one stream for each node, generated codecs without
  reflection, fixed windows. A node runs about five goroutines for each client.
- *Framed TCP* (6e0df4d): a length and a checksum before each message. On a node, one
  goroutine reads all clients through epoll, once each, and a few write to them all.

harborline.json at scale 1, cut to 8 s of warm-up and 12 s. Five nodes and the generator
shared a 32-thread virtual machine (AMD EPYC). The runs alternated.

| | append p50 | append p99 | delivery p99 | server cores | client cores | server memory | live leases lost |
| --- | --- | --- | --- | --- | --- | --- | --- |
| gRPC | 8.27 s* | 16.7 s | 22.2 s | 14.9 | 9.5 | 2.9 GB | 4 |
| | 256 ms | 700 ms | 11.5 s | 16.1 | 10.0 | 2.5 GB | 0 |
| | 184 ms | 584 ms | 9.2 s | 16.5 | 10.1 | 2.4 GB | 0 |
| framed | 21.5 ms* | 95 ms | 88 ms | 13.4 | 11.4 | 1.2 GB | 0 |
| | 21.3 ms | 88 ms | 83 ms | 13.6 | 11.6 | 1.2 GB | 0 |
| | 14.6 ms | 64 ms | 60 ms | 13.9 | 11.5 | 1.2 GB | 0 |

\* The host took CPU away during these two runs, three times as much during the first.

**Chosen: framed.** gRPC stays as the public API, through the gateway.

**What it cost.** Clients use more CPU, not less. I expected the opposite. My reading is
that the gRPC runs were so far behind that each read returned many messages; I did not
count them.

gRPC's flow control had also been doing two jobs unnoticed. It pushed back on clients,
which one reader for everybody can't do by blocking, so a full queue now answers BUSY.
That turned out better: with push-back, renewals waited behind appends in the same
stream, which is how the four leases were lost ([renewals-behind-appends.md](renewals-behind-appends.md)).
And its window updates showed a client that a slow upload was getting through, so a node
now sends an empty response while a frame is arriving.

**Not tried:** framed TCP with a goroutine for each connection. So this doesn't separate
what dropping gRPC gained from what the poller gained.
