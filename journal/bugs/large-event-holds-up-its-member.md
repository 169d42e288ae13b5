# Events in slow handlers held up their member's other streams

**Fixed.** Events in hand took room in a member's buffer for their node (1 MiB in Go, 128 KiB over gRPC and HTTP). One large event stopped that node's other streams. A review found that ordinary ones did too: with tasks of 16 KB and a concurrency of 200, the packages ran 27.

**Cause.** A seat's credit came back only when an event had been handled.

**Tried, and undone.** Giving the credit back whenever a batch was taken. A gateway's member then took more than its token had room for, was ended, and never acknowledged anything. `consume` also fetched 60 MB a second of events that it had set aside.

**Fix.** A batch in hand counts in a budget of its own, of 256 MiB by default, and keeps its credit only while that is full (`clientcore/budget.go`). A gateway gives the credit back once it has sent the batch on, and then drops the payloads, so the token is charged no more than before. `consume` runs one COMMAND at a time, and has no such budget.

**Test.** `TestALargeEventInHandHoldsUpNoOtherStream`.
