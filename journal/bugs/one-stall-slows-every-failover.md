# At peak load, one stall made every failover take half a second

**Fixed.** A cluster with no room is patient with all of its nodes for 20 s after a stall, and no longer for about 20 minutes.

**How it showed.** At full load a silent node cost [217 to 497 ms](../measurements/failover-with-marks-and-credit.md) in place of 200.

**Cause.** We logged a node's timeout and its verdict on room each second. Turns took 56 to 70% of the time, and above 64% five nodes have no room. Such a cluster expects of every node what one has done, and a stall of over 120 ms taught it a timeout of 480 ms. Two runs of three had that timeout at the fault, both on a host that withheld CPU, and their longest waits were 577 and 1,050 ms. The third took 186 ms.

The rule is older than the regression. That the commits in between tipped it, by making turns a little longer, is an inference: they were not bisected, and the runs that first showed it had lost little CPU.

**A wrong guess** was that resent packets passed for a full link. That node never counted as congested.

**Also found.** A node that returned took its own outage for a queue, and rationed appends. The report counts the waits of a return as the fault's, and one was 437 ms. It now says when the longest wait began.

**Test.** `TestOneStallDoesNotSlowABusyClustersFailoversForLong`, a slow story: 481 ms before, and 52 after.
