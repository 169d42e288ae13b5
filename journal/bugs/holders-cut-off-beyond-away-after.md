# Holders that are cut off with a node for longer than `--away-after` lose their leases

**Closed, and not fixed.** Every lease must end at some time, which is its nature. A holder can now choose that time with a [linger](../unheard-leases.md), and a longer `--away-after` no longer keeps traffic or locks with the dead. [The guarantees](../../docs/guarantees.md#leases) say so, and [promise 37 is amended](../amended-promises.md).

**How it showed.** In a check from outside with `--away-after 20s`, the clients were cut off with one node of five for a minute, and kept trying. All 378 leases expired, after about 35 s. With the default of five minutes, the same cut cost none.

**Cause.** The writer [holds the leases that fall silent with a node](holders-cut-off-together.md), but only until that node has been gone for that long. It sees the same whether the node and those holders are cut off or dead.

**Why no fix keeps the promises.** Take two runs that are the same until one moment. In the first, a machine then loses power for good, with a node and some holders on it. In the second, it is cut off for a time t. Until t, the other nodes get the same input in both. Promise 40 has them end those leases in the first, at some time d, with no operator. They then do so in the second too, for any t beyond d, which breaks 36 and 37. Nothing that the cut-off node knows can help: it can't be heard before t, and an expiry is final (35).

So a rule only chooses d, and `--away-after` is that choice. An endless d was rejected, though a live lease otherwise comes first. One dead machine is the commonest fault, and would then keep its locks, and those of every lease that a new writer never hears, until an operator came. That is an outage with no end, caused by liveness. [A minority's doubt has no limit](expiry-without-proof.md), but that takes half of the nodes, and the writer knows that its doubt is still true. Here it knows only that a node is gone.

No code was tried. An operator who would rather keep the dead can raise `--away-after`.

**Test.** `TestHoldersThatStayCutOffWithANodeKeepOnlyTheLeasesThatLinger`.
