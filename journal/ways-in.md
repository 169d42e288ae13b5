# One service behind every way in

**Superseded** in part by [one table of calls](one-front-end.md): there is no gRPC connection in memory.

**The problem.** gRPC, JSON, server-sent events, Prometheus discovery, DNS and the status page all read the same cluster.
If each called the Go client itself, each would need its own check of rights and its own reading of errors.

**The choice.** They are all gRPC clients of the node's own public service, over a connection in memory.
grpc-gateway can also call a service's methods directly, which saves an encoding, but that skips interceptors and can't
stream. The routes are in `api/http.yaml` and not in annotations, so `tideline.proto` still imports nothing.

All HTTP requests share that one connection, and a gRPC connection has a limit on streams. Enough watches would have
blocked every renewal that came over HTTP, so watches may take only half.

**Found by trying it.** With curl, a misspelt route answered `NOT_FOUND`, the library's default. To a holder that code
means "your lease has ended". Unknown routes now say `UNIMPLEMENTED`.

**Short lists.** Prometheus and DNS have no way to hear "partial", and both act on an absence. So both fail instead.
DNS has two more ways to be short: a truncated UDP answer, which we send with no records at all, and an A query for a
service with a host name among its endpoints, which is SERVFAIL.

**Waits without a cost.** Timing every write would read the clock twice for each. The node times the first write after
each 10 ms tick, and the rest pay for one branch. The price is a sample that is even in time and not in writes, so it
gives a burst too little weight. The bench, which times every call from outside, is the measure to quote.
