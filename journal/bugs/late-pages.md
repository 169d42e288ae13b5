# Pages that were late on a slow link were thrown away and asked for again, for ever

**How it showed.** After a failover beside a link of 25 Mbit/s, shards stayed down with no load at all, while the link was full of the same pages. Repair never got a batch of 4 MB over such a link.

**Cause.** A fetch ended a second after it was asked, and an answer that came later was dropped. The repeat queued behind the others, so it was late too.

**Fix.** A fetch waits for as long as answers from that peer are arriving, whole or in pieces, which the transport now counts (`shardlog/fetch.go`).
It gives up after a second without any, or once a request that was made a second later has been answered, which shows that its own answer is not in the queue.
An answer names its query, so a page that is late all the same serves the next fetch that wants it, as a checkpoint already did.

**Tests.** `TestNothingIsFetchedTwiceOverASlowLink`, `TestALatePageIsStillAnAnswer` and `TestAnEnvelopeShowsWhileItIsArriving`.

**Cost.** A fetch waits its turn on a slow link, where another peer might have answered sooner. One whose peer dies while answering turns to the next up to 300 ms later. Answers have a new field.
