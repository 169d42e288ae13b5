# A large answer on a slow link was abandoned while it was arriving, and asked for again for ever

**How it showed.** At 100 Mbit/s between nodes, a look-up of 15 MiB over gRPC never arrived, and other callers' reads failed beside it. At 10 Mbit/s, a Go client's watch of that service never began.

**Cause.** A forwarding channel broke after a second without a whole batch. A subscription moved after four sweeps without a whole answer. The new copy then queued behind the old one.

**Fix.** `forward/arriving.go`: the bytes of an unfinished envelope count as hearing, for every channel of that lane, and so does another channel's work. The forwarder tells its clients that answers are arriving. A sweep doesn't count against a subscription while that is so, or while its link's pings are held up.

**Tests.** `TestALargeAnswerCrossesASlowLinkBetweenNodes`, `TestASnapshotIsNotAskedForAgainWhileItsBytesArrive`.

**Cost.** The session protocol has a new field, `arriving`. Small reads between the same two nodes still wait behind a large answer. A subscription that has really gone quiet is moved later on a link that is backed up.
