# After a loss, a shard refuses its older state and its locks until an operator speaks

**Problem.** After `recover`, [values and fences went back in silence](bugs/recover-undoes-writes-in-silence.md), and [a lock had two holders](bugs/two-holders-after-recover.md). A survivor's disk is the same whatever the lost ones went on to do, so no node can tell which keys changed, or which TTLs were granted.

## Options

Only the chosen ones were built, and nothing was measured.

| for the state | verdict |
| --- | --- |
| A flag in each answer. | A program that doesn't look at it is misled as before, and an absent key or a fenced write has no place for one. |
| Refuse each key until it is written again. | An absent key would be refused for ever. |
| Refuse until it is written again, or an operator confirms. | Chosen. Every client has an error for a loss already. |

| for locks | verdict |
| --- | --- |
| Keep the longest TTL in the map. | The surviving map may be stale. To have every member save it first would refuse a longer lock whenever one node is down. |
| A longest TTL, fixed at the founding. | It breaks programs with longer locks, older clusters have none, and every recovery waits that long. |
| Have holders stop after a minute without a renewal. | It takes from a long TTL what it is for, and older clients wouldn't. |
| Grant none for the longest TTL that there is, unless an operator states a shorter one. | Chosen. It costs nothing before a disaster, and no default is a guess. |

Doubts begin with the fork, and not with the order: most accepted losses are of old records, which the state has applied. Each is named by that version of the map, so a late confirmation covers no further loss.

They need cluster version 3. `recover` raises it, and `accept-loss` waits for it. At first a recovery's pin stood for the doubt, which [a downgrade ignored](bugs/downgrade-after-recover-ends-the-doubt.md).

## The simulator

Its checkers rest on one log without gaps, so they stopped at a disaster. `WaiveLost` now keeps four rules on, which go by what clients were told (`lab/sim/check/aftermath.go`). Leases, fences and groups are checked there only by stories.
