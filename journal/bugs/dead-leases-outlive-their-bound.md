# In four cases a dead lease stays listed, with the warning, for longer than promise 40 allows

**Closed, and not fixed.** In each case the writer can't commit, or can't prove that the TTL has passed, and a mark needs both just as an expiry does. That is the nature of a lease, so [the guarantees](../../docs/guarantees.md#leases) state it, and [promise 40 is amended](../amended-promises.md). The tests now want the warning, and the lease gone once the cause has ended.

**How it shows.** Promise 40 has a silent lease go within 2 s of its TTL, unless its writer changed unplanned, or is in doubt, and then within the limits on doubt. The guarantees had more excuses than that. In each case answers warn of it, and no live lease is lost.

| when | why no fix keeps the other promises | test |
| --- | --- | --- |
| The expiry can't be committed, as when all disks are stuck. | An expiry that is told before it is on two disks can be lost in a crash, and the lease would return (35). | `TestADeadLeaseIsWarnedOfWhileAllDisksAreStuckAndThenGoes` |
| The registration was slow to be committed. | Its holder can't renew until it has the answer, so [the TTL runs from the commit](slow-registration-hides-a-silence.md). Counted from the arrival, a stall in the cluster would end a live lease (36). | `TestADeadLeaseWhoseRegistrationWasSlowIsWarnedOfAndGoesATTLAfterItsCommit` |
| The TTL is over half an hour. | The writer's clock may be fast by a thousandth, which is then over 2 s. Without that margin a lease could end early (34). | `TestADeadLeaseWithATTLOfAnHourGoesAThousandthLateWithAWarning` |
| The writer is in a minority, or overloaded, for longer than `--away-after`. | That limit [ended live leases](expiry-without-proof.md) while the writer knew that it couldn't hear them (36). | `TestADeadLeaseIsWarnedOfWhileItsWriterIsInAMinorityAndThenGoes` |

Nodes that keep stalling for over 300 ms, as on a starved machine, are a mild form of the fourth. Each stall holds the leases that are silent then, and gives them a grace of their TTL. If leases keep dying, some lease is always late, and `status --check` fails until the stalls end.

**What was tried.** The fourth once had that limit. No new code was tried: a right answer and a live lease come before promptness.
