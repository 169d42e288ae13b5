# A longer route between the nodes had a light load shed

**Found by** an independent test of the core, with delay between real nodes.

**How it showed.** At 1,000 appends a second, the round trip rose from 20 to 150 ms. About 3,300 appends with `ShedAfter` were refused as overloaded.

**Cause.** The rise looks like a queue, so the node rations. It called that a lasting overload after 3 s, just as it was finding that its cuts changed nothing.

**Fix.** An overload is not lasting while deep cuts have yet to shorten the delay. Once the node has accepted the delay, the backlog that it has caused is excused as an outage's is (`flow/lasting.go`). The second part alone came too late.

**Cost.** None was measured. Appends still wait for up to 4 s while the node finds that out.

**Test.** `TestNothingIsShedWhenTheRouteBetweenNodesGrowsLonger`.
