# A holder lost its lease while the channels that forwarded its renewals kept breaking

**How it showed.** Seed 194140150371 at 5f6b1ea broke L2. A Go client couldn't reach the writer, and a fifth of all envelopes between the nodes were lost. For over a second each of its forwarded renewals was lost, and its lease of 1 s expired.

**Cause.** A writer holds a lease if a forwarder says that renewals are stuck. A forwarder said so only of a channel that had acknowledged nothing for 300 ms. These channels found a gap and broke sooner than that, one after another, so the writer never doubted.

**Fix.** A forwarder also says so when it has lost renewals for one writer twice within 5 s, because a channel missed a batch (`forward/ways.go`).
At first every broken channel counted. Seeds 194140159272, 194140160618 and 194140162057 then broke L1: a node that had restarted by plan was told that renewals were stuck, and held a dead lease.

**Tests.** `TestALeaseOutlivesChannelsThatKeepBreaking`, with TTLs of 1, 3 and 10 s. With 1 s it lost the lease on all of twenty seeds before, and all three now pass on them. `TestANodeThatRestartsIsNotToldThatRenewalsAreStuck` failed with the first version.

**A second way in.** In a check from outside, a node's outgoing link was slowed to 2 Mbit/s, and a lease of 1 s that was renewed through it expired. Its heartbeats still arrived, and its links for renewals were down. Staged as a story, the forwarder left each way as soon as that was in doubt, and so reported nothing until it had tried them all. It now reports a renewal that it has dropped, unless another is soon answered. `TestALeaseOutlivesAForwarderThatTriesOneWayAfterAnother` lost the lease on all of ten seeds before, and passes on twenty. The logs of the real run fit this cause, and don't prove it.

**Cost.** While a forwarder keeps losing renewals, that writer holds dead leases too, with the warning `absent_node`, and for about 1.6 s afterwards.
