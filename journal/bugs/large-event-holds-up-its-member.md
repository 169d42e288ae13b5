# A large event in a slow handler holds up its member's other streams

**Open.** Rank 354: While a member of a group handles an event as large as its buffer (1 MiB in Go, 128 KiB over gRPC and HTTP), it gets no other stream's events from that node. Nothing is lost. In Go, set `BufferBytes` to several times the largest event. Otherwise keep such handlers short.

**How it shows.** A seat's credit comes back only when an event has been handled (`clientcore/seat.go`). A stream is held to a quarter of the window, but one event may exceed that.

**What could be done.** Give the credit back when a batch is taken, since the caller already bounds those in hand. That is safe in Go. But a gateway would then hold up to 1,000 large batches for a member, so it must first charge those to the token.

**What was tried.** Giving that credit back was built, and undone after an independent test. A gateway's member then took more than its token had room for, was ended, and never acknowledged anything. `consume` also fetched 60 MB a second of events that it had set aside. Credit must wait for room.

**Test.** `TestALargeEventInHandHoldsUpNoOtherStream` is expected to fail.
