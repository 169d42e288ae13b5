# Beyond 1,024 idle services, a resolver's connection can have no list in an outage

**Open.** Rank 318: Once a process has left over 1,024 services idle or closed, a resolver's idle connection can have no list in an outage. Dial with `grpc.WithIdleTimeout(0)`.

**How it shows.** A connection goes idle, and then those of 1,024 other services in that process go idle or are closed. If the first wakes while the cluster is down, its calls wait for the cluster. Promise 65 has it keep its last list. This is what is left of [an earlier bug](idle-connection-lost-its-list.md). An independent review of the documents added the test.

**Cause.** gRPC closes the resolver of an idle connection just as it does that of a closed one. So what is kept for them needs a bound (`resolver/kept.go`).

**What was tried.** No further fix. A connection with `grpc.WithIdleTimeout(0)` never goes idle, and keeps its list.

**Test.** `TestAConnectionHasItsLastListHoweverManyOthersWentIdle` (slow) is expected to fail.
