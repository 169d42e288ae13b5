# Health watches without a token exhausted a node's memory

**How it showed.** An independent test of gRPC and HTTP under stress opened 300 health watches on one connection, with no token. Each named a service of 8 MB, and together they held 2,340 MiB.

**Cause.** A request was charged by its generated `SizeVT`, which the health service's messages lack, and a watch keeps its request. Unknown fields were kept too. A health check was not admitted at all, so a compressed one cost only its size on the wire.

**Fix.** The codec doesn't decode a request of over 1 KiB to gRPC's own services, health and reflection, and the call is refused. A call's own charge covers that kilobyte, so no second way of sizing is needed.

**The same mistake.** Reading gRPC's code showed that it keeps any watch's decoded request until the caller ends its side of the call, before the guard sees it. So a token could hold 8 MB for a minute with each 8 KB that it sent compressed. A watch now reads its request as a pipeline does, and charges it before it waits for the end.
The first version didn't wait for the end at all. gRPC would then have kept a window of 256 KiB for each watch, uncharged.

**Cost.** None measurable: the work is the same, in another order.

**Tests.** `TestALargeHealthRequestIsRefused` and `TestACompressedRequestIsChargedThoughItsCallerNeverEndsIt` failed before. `TestAWatchTakesOneRequest` guards the wait.
