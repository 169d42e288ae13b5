# Any token could keep every other tenant's forwarded renewals from being acknowledged.

**How it showed.** In an independent review, three sessions flooded a node with forwarded pings, which need no right. gRPC holders at that node had no renewal acknowledged for 30 s.

**Cause.** A channel had one queue, in which one token could have 128 windows ahead of everyone else.

**Fix.** Each family of tokens has a line of its own, at both ends of a channel, and the lines take turns (`forward/queue.go`). A stream's messages stay in order.

At first a turn was one message. An independent review found that a tenant of 1 MiB requests, honest or not, then left another's small ones three in each window of 4 MiB. A turn is now 4 KiB, which a line saves up for a larger message.

**Tests.** `TestARenewalDoesNotWaitBehindAnotherTenantsFlood` and `TestTenantsShareAChannelByBytesAndNotByMessages`, in `forward`. An older test there looks into the queue, and now does so through its line.

**Cost.** Each forwarded message is copied once more. Nothing changes on the wire.
