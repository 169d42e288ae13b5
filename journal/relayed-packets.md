# A relay's channels follow the spacing of both their ends

## The problem

On 25 machines the test network's packets gave out first, and relayed clients carried loads at which direct ones collapsed. The machines' own counts suggested that a relayed client still sent 130 to 300 segments a second, for 100 appends. **That was a wrong lead.** We counted on one machine, by kind of request and with `ss`, with a patch that forced [the spacing](exchanges.md), T. The load was `tenfold.json` at scale 0.02, on twelve nodes, in single runs.

| segments a second | T = 20 ms | T = 100 ms |
| --- | --- | --- |
| a client's main link: data out, and in | 45, 53 | 10, 13 |
| its bare acknowledgements out, and in | 8, 1 | 3, 10 |
| its idle twin, both ways | 4 | 4 |
| sent by all clients | 18,000 | 5,200 |
| sent between nodes | 137,000 | 80,000 |

So the clients obey the spacing. We guess that the machines' counts included their tunnel's own TCP. What remained was between the nodes, where each has six channel ends for every other member.

A direct client of six nodes, with six appends a second for each link, sent 1.06 packets an append however long the spacing was. Pings, `Want`s and hedges were under a tenth of that until rationing began, and under a quarter after. So cutting those would not save direct clients: their cost is a request, an answer and TCP's acknowledgement for each append. With the same ration of packets, their p99 was 1.23 s, and relayed clients' 170 ms, in one run each.

## What changed

| change | gain by itself | cost |
| --- | --- | --- |
| Both ends space all three lanes: writes six times in T, and the rest three times. Before, only a relay's writes and reads waited. Pings, hedges, credit and 64 KiB leave at once. | 16% fewer segments between nodes at T = 20 ms, in one pair of runs | A renewal or a look-up waits up to 2T/3 more, and a delivery T/3. The appends' median rose from 19 to 24 ms in that pair. |
| A relayed client's answers that miss their exchange share a packet in each T. Where a commit takes longer than T, that is all of them. | 67 packets a second for a client in place of 85, at T = 20 ms with zones 8 ms apart, in one pair | The median rose from 58 to 65 ms. |
| Each end states its spacing, and a channel goes by the longer. | The last row below | One small message for each change |
| A tick passes over a doubtful channel whose streams may not leave it. | Not measured. The two loops had 6% of a collapsed machine. | |

The nodes' spacings differed far more than we had expected: from 0 to 100 ms in one cluster at one moment. A node that was short of packets could slow its own clients, but not the other relays. The statement is a message for stream 0, which 0.4.0 ignores, so no cluster version gates it. A field of the heartbeat was the other way, but far members get few heartbeats.

These are the simulator's p99s in ms, for three seeds. It had ten nodes, 120 relayed clients, 12,000 appends and 1,440 renewals a second.

| | 7,000 packets a second for a node | 5,500 | 4,000 |
| --- | --- | --- | --- |
| before | 136, 70, 115 | 150, 177, 171 | 1,970, and twice under 80% of the load |
| the first two changes | 117, 82, 109 | 163, 202, 176 | 1,560, 2,070, 1,640 |
| with the longer spacing of the two ends | not run | 141, 143, 131 | 1,490, 2,060, 1,600 |

**The first two raise the load at which the cluster collapses, and don't shorten waits below it.** Twelve real nodes agree. With 9,900 packets a second each, the median was 2.3 and 4.5 s before, and 116 ms in the one run after that finished. With 11,700, three pairs on a machine whose host withheld 0.5 to 6.6 cores showed nothing: p99s of 385, 177 and 1,580 ms before, and 1,500, 190 and 317 after. With the third change too, two runs at 11,700 on a quieter machine had medians of 58 and 59 ms, p99s of 182 and 157, and 487 and 384 ms for a silent node. No older build ran beside them.

## What lost, or was not built

- **Gathering direct clients' late answers too** (in the history before 480571d1) raised the simulator's p99 under scarce packets in five seeds of six, from about 22 ms to 30. Their links have too few answers to share a packet.
- **A client that goes relayed by itself** would have to move its work in flight between two kinds of way, and every client would do so at the same moment, in an overload. `Config.Relay` stays the operator's choice: set it in a large cluster that is short of packets.
