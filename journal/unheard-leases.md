# A lease that lapses and may not expire yet is marked unheard

## The problem

One deadline decided three things: whether an instance gets traffic, whether it keeps its lock, and whether it keeps its incarnation. A writer [holds a lease](doubt.md) that fell silent with a node or in a crowd, since its holder may only be cut off. So when a machine died with a node on it, DNS and the resolver gave out its address, and its locks stayed taken, for 310 s with a TTL of 10 s. etcd took 13 s. In a workflow engine built on Tideline as a user would, every workflow stood still for 296 s. After the loss of a zone under load, 95% of look-ups had `expiry_held`, which is for a whole shard and names no instance.

A holder that is cut off must stop using its lock after one TTL anyway. So a hold protects only its identity, and mostly blocks its successor.

## The rules that were tried

All in the simulator, on 153 stories about leases. For churn, five writers had 50 leases abandoned a second, beside 100 steady ones. Late means over 13 s.

| rule | stories that newly lose a live lease | late `EXPIRED`: calm, Go | calm, a client for each lease (gRPC) | rolling restart | a node dead for 3 min |
| --- | --- | --- | --- | --- | --- |
| Hold, and mark nothing | – | 0% | 0% | 0% | 18% |
| Uniform: mark every lease at its TTL, and expire it five minutes later | 0 | **100%** | not run | not run | not run |
| Uniform, with 30 s | **10** | not run | not run | not run | not run |
| Hybrid: expire at the TTL when calm, and mark by coarse signs of trouble | **9** | 0% | **100%** | **57%** | **100%** |
| Hybrid, with six patches | **4** | not run | **100%** | 3% | 18% |
| **Expire as before, and mark what is held** | 0 | 0% | 0% | 0% | 18% |

The uniform rule would have deleted 932 lines of guessing, which was its attraction. The hybrid passed 400 random seeds while it lost racks, far nodes' holders and late returners, so only the stories judge such a rule. We took the last. It deletes nothing, but a wrong guess now costs only a late `EXPIRED`. A registration that states a linger gets the uniform rule, with a time of its own choice.

## Who gets traffic

Marks alone would turn a fault between the holders and the cluster into empty lists. A model of one service gave:

| | drop all unheard | offer all beyond half (Envoy's panic threshold) | refill |
| --- | --- | --- | --- |
| The worst load on an instance, if 99% lose the cluster | 100× | 1.9× | 1.9× |
| Calls to the dead, with one of five in a crash loop | 9% | **80%** | 9% |
| after two deploys by SIGKILL | 0% | **65%** | 9% |
| if two of three really die | 0% | 67% | **50%** |

The panic threshold feeds itself, since the dead count towards it. The refill (`api.Offered`) goes by the size that the service had, which each mark carries. Its price is the last row. A lock is never refilled, or the gateway of `examples/go` would see a lone dead owner and never restart its execution. Draining instances don't count as heard, or a service whose only heard instance drains would be empty for the resolver.

## Choices in the code

- **Two countdowns, and not one with a correction.** The prototype subtracted the time held from the one deadline. A pause of the writer during a hold then gave the mark no grace, since the held deadline needed none.
- **A renewal waits for its revival.** The prototype answered "retry". The Go client then asks up to ten times a second, which for 60,000 leases is thirty times their usual traffic, just as an outage ends (computed, not run).
- **One flip at a time.** With a mark and its revival both uncommitted, the table and the proposals both say "heard". A renewal would be acknowledged, and a failover could keep only the mark.
- **The node filters a look-up, and a view filters itself**, by the same function. So programs that don't know the flag get the right list from a look-up.
- **A lock is taken even if its holder's renewal is waiting.** Preferring the holder is kinder, but a watcher would see an unheard name that can't be taken.
- **The flips of a node are paced at 5,000 a second**, its shards and then their tenants in turn, and the oldest first, after revivals. A lock has a head start. At first they went in the order of the table, and an independent review kept a dead instance listed for over 40 s with 800 large leases that kept lapsing. Expiries are not paced, as before.
- **Backups have no registrations**, so they have no marks. A checkpoint has the mark inside the encoded instance, and needed no new format.
- **A lock that was registered before there were marks** doesn't say that it is one, so it can refill its list until it is taken again. It passes on like any other.
- **Waiting TLS handshakes stop only expiries.** They show no token, so [strangers could keep the dead listed](bugs/strangers-keep-the-dead.md).

## What it gains and costs

**In the simulator**, five writers had 50 leases of 10 s abandoned a second, for two minutes after each event. A dead or stopped node was away for three minutes. `TestUnderChurnTheDeadGoOnTime` plays three of these.

| | `EXPIRED` over 3 s late, at b18acb5 | now | the longest that the dead were listed as heard, at b18acb5 | now |
| --- | --- | --- | --- | --- |
| Go or gRPC: calm, a rolling restart, a stopped node | 0% | 0% | 11 s | 11 s |
| Go, a dead node | 17.8% | 17.9% | 190 s | **11 s** |
| gRPC, a dead node, 16 seeds | 19 to 65%, mean 36.0% | 18 to 80%, mean 35.7% | 190 s | **11 s** |

The first seed of that last row gave 39% and 48%, which looked like a regression. It is chance: the crash takes the learnt rate with it, and whether the rest is then a crowd differs from seed to seed.
After the loss of a zone of 3, 5, 6, 9 or 15 nodes, its holders were marked within 10.5 s. Four nodes that lose two are a minority, and mark nothing.

**On real processes** (`test/unheard_test.go`, a TTL of 3 s, one run on four cores), the dead left a look-up and their lock passed on after 2.8 to 3.1 s: with a node of three, with a third of 48 instances, and with a zone of six nodes. `examples/go` finished its execution 3.2 s after its worker and a node were killed.

**Marking and reviving everything.** Five nodes and the bench shared four cores, which were saturated at the peaks, so the waits say little. Each was run once.

| | marks | revivals | the latest mark, after its TTL | live leases lost or marked | epoch changes |
| --- | --- | --- | --- | --- | --- |
| `unheard.json` at a tenth of its scale | 8,102 | 5,496 | 114 ms | 0 | 3 |
| Its 60,000 leases and 12,000 watchers of the registry, on 300 machines, with no appends or churn | 60,000 | 60,000 | 148 ms | 0 | 12 |

In the second, the nodes went from 1.2 cores to 2.4 for three seconds of marks, and to 1.7 for six seconds of revivals. Renewals had a p99 of 0.84 s meanwhile.

**At Harborline's scale**, on a virtual machine with 32 threads, b18acb5 and this rule ran in turn, three times each. Each cell has the three runs, in ms. No run broke a promise, or lost or marked a live lease.

| the latest `EXPIRED`, after its TTL | calm, at b18acb5 | now | at any time, at b18acb5 | now |
| --- | --- | --- | --- | --- |
| `failover.json`, by Go | 272, 146, 158 | 241, 222, 151 | 22,254, 22,227, 21,930 | 22,319, 22,093, 22,272 |
| `rolling.json`, by Go, with 15 s of warm-up | 1,373, 236, 275 | 3,827, 324, 183 | 44,534, 3,491, 778 | 31,209, 3,754, 767 |
| `rolling.json`, by gRPC, at half its scale, with 90 s of warm-up | 201, 142, 147 | 151, 166, 159 | 490, 276, 202 | 577, 253, 250 |

The host withheld much CPU from the runs of the second row, and most from the first pair, whose appends waited for tens of seconds. In `failover.json` the dead were listed as heard for 9.7 to 10.0 s after their TTL, since a new writer starts each TTL afresh.

`unheard.json` at full scale, three times, with 150,000 appends a second and 20,000 watchers:

| | append p99 | the longest append | renewal p99 | epoch changes |
| --- | --- | --- | --- | --- |
| Calm | 39, 43, 28 | | 30, 35, 24 | |
| All holders stop for 25 s, and resume in one instant | 329, 223, 171 | 1,054, 822, 838 | 1,888, 1,776, 1,853 | 3, 4, 3 |
| A third do, for 20 s | 68, 87, 51 | 235, 347, 214 | 453, 478, 430 | 0 |

So the worst case costs appends about a second once, and nothing is lost. That instant also ends and replaces every lease whose lifetime ran out during the cut, and we did not separate that from the revivals, or try another pace.
The dead were listed as heard for at most 17,356, 1,180 and 1,393 ms after their TTL. The first figure fits a flaw that the bench had: a look-up that was sent just before the holders returned, and answered after a revival, counted as late by the whole cut. That is fixed, but the run was not repeated. Those runs also counted the marks that followed the end of the load, so their totals are left out.

**A full shard's writer** (64,000 leases, `BenchmarkNewWriter`, three runs on a busy machine) takes 13 to 19 ms to start where it took 7 to 8, and 5 ms to hand over where it took 1.4 to 2.0. A sweep takes 0.56 to 0.78 ms where it took 0.38 to 0.58.

Moving crowds and roll calls into package `silence` changed no trace of 150 seeds.
