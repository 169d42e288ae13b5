# A node that thawed made writers hold leases that had nothing to do with it

**How it showed.** `make audit` broke L1 once. Two nodes were frozen for 12 s. A lease was renewed 8 s into that, and then let go. Its writer said `absent_node` until 1.7 s after the thaw, and the lease went 5.7 s after its TTL, with the warning.

**Cause.** By that timing, and as a story shows: the others close a frozen node's channels. When it thaws, it sends the renewals that waited in it on those channels, loses them, and [reports that renewals are stuck](renewals-dropped-once-at-each-gateway.md). Every lease that misses a renewal in the next 1.7 s is held, and topped up to a whole TTL. With tokens, the first sweep of [the wait after a pause](revoked-token-at-a-node-that-thaws.md) made the same report, though that wait is usually over in milliseconds.

**Fix.** A channel on which the node sent nothing for over a second is expected to break, and its loss in the next 300 ms is not reported (`forward/channel.go`). The wait no longer counts as stuck renewals, and only prolongs the node's absence (`node/rollcall.go`). Holders that had only that node fell silent when it froze, and are held as before.

**Test.** `TestANodeThatThawsHoldsNoLeaseThatWasHeardWithoutIt` failed on twenty seeds without either part, and passed on them with the first fix, which reported the wait from its second sweep. A longer wait then still held every silent lease (`TestALongWaitAfterAThawHoldsNoLeaseThatWasHeardWithoutThatNode`). The audit then passed with the same seed, with and without `-tls`, though a seed does not fix its timing.

**Cost.** A renewal that reaches a node just as it thaws can be dropped once with no report, and its holder must send it again.
