# Behind one address, a frozen node cost live holders their locks

**How it showed.** An independent test of the clients froze one node at a time behind HAProxy. About 20 of 100 locks of 4 s were lost in each package.

**Cause.** Every try after a renewal's first used a spare connection, which was kept for 5 s even if it had reached the frozen node.

**Fix.** After a failed try, the client's own connection and the spares are tried side by side. A spare that times out is replaced. Timeouts grow only after three tries, however few the addresses.

**Cost.** Up to twice the renewals while they fail.

**Test.** `TestPackages`, "awkward node".
