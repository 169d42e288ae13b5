# A watch that hung after a failover

The first run of the client against real nodes pipelined 10,000 appends, stopped the
writer half way, and then read a watcher that had been left alone. Every append was
acknowledged and read back. The watcher stopped at offset 3,368, and went on getting
progress marks for ever, so nothing timed out. The scripted stories had all passed.

The first suspect was the node's catch-up read across the change of epoch, though a
plain read of the same range worked. A trace of the subscription's answers settled it:

    credit sent        78,554
    mark from new node          client's count of credit: 83,822
    220 entries                 74,582
    mark, mark, mark...         74,582

So the watch had subscribed to the new writer with the 5,268 bytes of room that it had,
and sent 78,554 more as the application read on. The node confirms its epoch before it
starts a subscription, and dropped the credit that arrived meanwhile. It spent 5,268,
overdrew by one page, and waited for a client that thought it had given plenty.

The node could have kept the early credit. Instead the client now holds it back until
the first answer, which costs nothing and keeps that state out of the node, and
`session.proto` says so. `TestCreditWaitsUntilTheSubscriptionHasStarted` tells the story.

The stories missed it because their scripted node was written from the same reading of
the protocol as the client. A second mismatch of that kind was found by reading the
node: a subscription that is catching up states an unknown staleness, which the client
took for a follower far behind, and would have left for another, again and again.
