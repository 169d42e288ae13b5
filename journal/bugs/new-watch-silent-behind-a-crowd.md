# A new gRPC or HTTP watch can be silent for over 5 s behind its token's other new watches

**Open.** Rank 364: While one token begins hundreds of prefix watches at a node, its new gRPC or HTTP watches there can be silent for over 5 s. Resume at another node.

**How it shows.** Promise 32 says that such a silence means that the node hears from none of the watch's shards. On three real nodes with 256 shards and no fault, one node was given 900 prefix watches at once, and then 20 of a stream. In two runs, 1 and 3 of those 20 had their first event after 6 to 12.5 s. With 600 prefix watches, none took over 3.8 s. The machine's load average was over 400. A watcher that follows the rules goes to another node, and misses nothing.

**Cause.** A token's subscriptions are [paced](subscriptions-made-at-full-speed.md), and its gRPC and HTTP callers at a node are one session. A watch sends nothing while its subscription waits in that session's part of the line, or gets Busy. Since [sessions take turns](one-line-for-all-new-watches.md), one that has many waiting is also overtaken for as long as the token's others keep the line busy. We saw that only in the inbox.

**What was tried.** Only the tracing. Without the pace, a crowd costs the node its shards. A watch that has yet to begin has no cursor to put in a `PROGRESS`. The gateway could let its watches take turns, or end one that has waited for too long. That was not built: a herd of patient watchers, which now all begin in the end, would lose their places in the line.

**Tests.** `TestANewWatchBehindItsTokensCrowdIsNotSilent` and `TestASessionWithManySubscriptionsIsNotOvertakenForLong` are expected to fail.
