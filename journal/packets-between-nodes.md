# Deadlines no longer undo the spacing of turns, and acknowledgements stay as they are

## The problem

On 25 machines the test network's packets gave out first, and with relayed clients most of them were between nodes. So we counted them by lane, with `ss`, on twelve nodes of one machine. The load was `tenfold.json`'s at 52,000 appends a second, from 280 relayed clients with TLS. A patch forced [the spacing](exchanges.md).

These are thousands of segments a second in the whole cluster: data, and after it the bare acknowledgements that came back. Each column is one run.

| lane | no spacing | 24 ms | 24 ms, after | 100 ms | 100 ms, after |
| --- | --- | --- | --- | --- | --- |
| control | 7, 6 | 7, 6 | 7, 6 | 13, 8 | 18, 8 |
| replication | 52, 24 | 37, 17 | 28, 13 | 18, 8 | 9, 5 |
| the three for forwarding | 70, 43 | 60, 37 | 52, 34 | 28, 19 | 22, 16 |
| segments for each append, with the clients' | 6.3 | 3.9 | 3.4 | 2.1 | 1.8 |
| appends' p50 / p99, ms | 8 / 21 | 22 / 38 | 27 / 43 | 118 / 175 | 121 / 181 |
| server cores | 7.8 | 6.4 | 6.1 | 4.0 | 4.6 |

Three more runs at 24 ms before the change had 43 for replication's data, and 6.5 to 6.7 cores. The host withheld 0.6 cores from the last column's run.

## Turns came two or three times as often as they should

A spacing of 100 ms should give 120 turns a second, and each link of replication had 300 packets. The poller paces turns only up to the node's next deadline, and held deliveries and probes are nearly always about to be due. The simulator applies the gap to deadlines too, and so never showed it. The same had been found for [held answers](exchanges.md#a-smaller-spacing-for-the-cpu-which-lost).

Those two deadlines now wait for the next turn (`node/node.go`). A turn that a tick would follow at once waits for that tick (`poller/pace.go`). The detector's deadlines, pushes of routes and work that was too much for one turn are as prompt as before. Without a spacing nothing changes.

Keepalives fill part of the gaps that this leaves. The forced spacing overstates that, since a node whose pings really wait sends them 8 ms apart, and not 3.

## Holding back TCP's acknowledgements gained nothing

A link carries data one way, so 38% of the forwarding lanes' packets are bare acknowledgements. A trial (0b798385) cleared `TCP_QUICKACK` before each read under a spacing. It asked for an acknowledgement after every third frame, since a sender with a window of four packets would otherwise wait 40 ms.

| acknowledgements for 100 packets, at 24 ms, in two runs each | as it is | the trial |
| --- | --- | --- |
| renewals | 98, 98 | 66, 66 |
| writes | 48, 49 | 60, 59 |
| reads | 80, 81 | 59, 58 |
| all | 62, 63 | 60, 60 |

Linux also acknowledges whenever more than its largest recent segment is waiting, and ours came on top of those. Only links that carry both directions would let them ride. That is a new version of the links, and was not built.
