# Requests made of many short elements held ten or twenty times what they were charged.

**How it showed.** By reading, in a search for what nobody is charged for. Thirty kilobytes of short HTTP headers were free, and their map takes 600 KiB, on each of a stranger's 8,192 connections. So were 30 KiB of metadata in a look-up over gRPC, or of empty events.

**Cause.** A request was charged by its size on the wire.

**Fix.** Each line of an HTTP request, and each event and item of metadata in a gRPC call, counts for about what it takes once it is decoded (`guard/elements.go`).
An independent review added the queues of sessions, of forwarding and of requests that wait for an epoch (`api.HeldBytes`). What one node has on its way to another is still counted by its size, in windows of 4 MiB.

**Tests.** `TestARequestOfShortElementsWeighsWhatItHolds` in `server`, `TestQueuedRequestsOfEmptyEventsCountForWhatTheyHold` in `forward`, and `TestAStrangersShortHeadersCountForWhatTheyTakeOnceParsed` and `TestARequestsElementsAreCharged`, in `guard`.

**Cost.** Such requests use up their token's budget sooner, and a turn takes fewer batches of events under 22 bytes.
