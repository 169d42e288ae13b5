# Beyond 1,024 idle services, a resolver's connection could have no list in an outage

**Fixed.** Each connection's last list is kept until the connection is garbage.

**How it showed.** A connection went idle, and then those of 1,024 other services went idle or were closed. The first woke while the cluster was down, and its calls waited, against promise 65. This was left of [an earlier bug](idle-connection-lost-its-list.md). An independent review of the documents added the test.

**Cause.** gRPC closes the resolver of an idle connection just as it does that of a closed one. So what was kept for them needed a bound.

**Other ways.** Lists in the builder would grow for good where many connections share one.

**Cost.** gRPC gives a resolver no name for its connection, so the recorder of metrics stands for it. If a later gRPC changes that, the test fails, and only this fix is lost.

**Test.** `TestAConnectionHasItsLastListHoweverManyOthersWentIdle` (slow). It now uses real connections, and also wants closed ones' lists to go.
