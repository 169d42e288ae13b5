# Behind one address, a frozen node cost live holders their locks

**How it showed.** An independent test of the clients froze one node at a time behind HAProxy. About 20 of 100 locks of 4 s were lost in each package.

**Cause.** Every try after a renewal's first used a spare connection, which was kept for 5 s even if it had reached the frozen node.

**Fix.** After a failed try, the client's own connection and the spares are tried side by side. A spare that times out is replaced. A try's timeout, and the silence that a node is allowed, grow only after three tries, however few the addresses. A balancer can still send every dial to the frozen node by chance, until its own check fails.

**Trials.** Before the change to the silence, four runs lost no lock, and one beside several test suites lost 4. After it, with three runs at once beside a suite on four cores, four lost none, and two lost 25 and 10. With six at once, half broke, and two of four controls lost locks too, 9 and 56. So overload can explain those losses, but that is not proven.

**Cost.** Up to twice the renewals while they fail.

**Test.** `TestPackages`, "awkward node".
