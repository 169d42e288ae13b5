# Renewals that waited behind appends

The server's inbox served renewals before appends, and a unit test showed one
overtaking a full backlog. Yet an early overloaded run (harborline.json at scale
0.5 for 20 s, on a machine with a load average of 145 to 185 on 32 cores) had a
renewal p99 of 13.75 s, and lost 32 live leases.

The heap profile said where the queue was: 41 MB of one node's 194 were gRPC data
frames that had arrived and not been read. The inbox pushed back by making a
session's reader wait, and the client had one stream for each node. So a renewal
never reached the inbox. It sat behind as much as a window of its own session's
appends, while hundreds of sessions took turns to put in one append each. Priority
in a queue is worth nothing to what can't get to the queue.

There are two ways out: never stop reading, and answer BUSY to the appends that
don't fit; or give renewals a way round. We tried the second, as a second gRPC
stream that fed the same session. Five nodes were pinned to two cores, and offered
scale 0.3, which is far more than they could carry:

| | live leases lost | epoch changes with no fault | appends acknowledged, of 900,000 |
| --- | --- | --- | --- |
| one stream | 125 | 496 | 516,151 |
| a second stream for renewals and pings | 0 | 0 | 304,802 |

That is one run each, with other work competing for those cores (a load average
between 73 and 188), so only the first column is what the change would be expected
to explain. The rest may be noise. In both runs the commonest last answer to an
append that failed was "the shard is between epochs", and we did not find out why.

The second stream was not merged, because the framed session protocol, written at
the same time, takes the first way. That way has its own risk: the client backs off
for each shard separately, so many clients that are all told BUSY can still resend a
great deal.
