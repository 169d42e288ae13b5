# Behind one address, a frozen node cost live holders their locks

**Fixed.** Each package keeps [a standing connection to a second node](../package-renewals.md), so no renewal depends on where a new dial lands.

**How it showed.** An independent test of the clients froze one node at a time behind HAProxy. About 20 of 100 locks of 4 s were lost in each package.

**Cause.** Every try after a renewal's first used a spare connection, which was kept for 5 s even if it had reached the frozen node.

**A first fix.** After a failed try, the client's own connection and the spares are tried side by side. A spare that times out is replaced. A try's timeout, and the silence that a node is allowed, grow only after three tries, however few the addresses. A balancer can still send every dial to the frozen node by chance, until its own check fails.

**Trials.** Before the change to the silence, four runs lost no lock, and one beside several test suites lost 4. After it, with three runs at once beside a suite on four cores, four lost none, and two lost 25 and 10. With six at once, half broke, and two of four controls lost locks too, 9 and 56.

**The losses under overload** come from a holders' process that is short of CPU. That was traced with the 100 Python clients in one process on a core of their own, the nodes on two others, and a record of each try and of the event loop's longest stall. Each row is one run of three freezes:

| busy loops | longest stall | locks lost |
| --- | --- | --- |
| 24, 60 and 60 on the nodes' cores | 0.05, 0.08 and 0.14 s | 0, 0 and 0 |
| 8 on the holders' core | 0.7 s | 2 |
| 12 there, twice | 2.3 s | 100 and 100 |
| 8 and 12 there, and no freeze | 0.15 and 0.5 s | 0 and 0 |
| 12 there, twice, with late answers to renewals counted | 4.6 and 2.3 s | 100 and 100 |

The process needs a quarter of a core when idle, and got 0.18 and 0.14. A freeze has a third of its clients close their connections and dial at once, which stalls the loop that all their renewals run on. With the shorter stall, each loser had time for only two finished dials, and none was answered while the balancer still used the frozen node. With the longer one, tries timed out for every client, and each failure added dials. The cluster is not the delay: in a run that lost every lock, the shards had moved 130 ms after the freeze. Each holder ended its own lock at its TTL, as it must. Nothing was changed, since the one small idea, the last row, gained nothing. TypeScript was not traced.

**What that left.** On busy cores, [5 of 40 later runs](../reviews/the-scripts-at-ac492701.md#locks-behind-haproxy) lost locks, and one of those holders was not starved.

**Test.** `TestPackages`, each package's "twin", sends every new connection to the frozen node. Both failed before. "Awkward node" has a second connection that never answers.
