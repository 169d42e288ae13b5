# A holder lost its lease while the channels that forwarded its renewals kept breaking

**How it showed.** Seed 194140150371 at 5f6b1ea broke L2. A Go client couldn't reach the writer, and a fifth of all envelopes between the nodes were lost. For over a second each of its forwarded renewals was lost, and its lease of 1 s expired.

**Cause.** A writer holds a lease if a forwarder says that renewals are stuck. A forwarder said so only of a channel that had acknowledged nothing for 300 ms. These channels found a gap and broke sooner than that, one after another, so the writer never doubted.

**Fix.** A forwarder also says so when it has lost renewals for one writer twice within 5 s, because a channel missed a batch (`forward/ways.go`).
At first every broken channel counted. Seeds 194140159272, 194140160618 and 194140162057 then broke L1: a node that had restarted by plan was told that renewals were stuck, and held a dead lease.

**Tests.** `TestALeaseOutlivesChannelsThatKeepBreaking`, with TTLs of 1, 3 and 10 s. With 1 s it lost the lease on all of twenty seeds before, and all three now pass on them. `TestANodeThatRestartsIsNotToldThatRenewalsAreStuck` failed with the first version.

**Cost.** While a forwarder keeps losing renewals, that writer holds dead leases too, with the warning `absent_node`, and for about 1.6 s afterwards.
