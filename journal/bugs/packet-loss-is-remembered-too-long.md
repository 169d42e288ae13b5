# A node that lost packets counts as slow long after that has ended

**Fixed.** A link counts as lossy only while one of its directions has lost a packet in the last 4 s.

**How it showed.** The simulator, seed 7033424 at fb88b98a, failed L4. A node counted as slow for 22 s after the last fault. Two of its shards then waited out a probation of 8 s, and it was still copying one of them when the 30 s were over. No answer was wrong.
Two more seeds failed L4 in this way. In 770000026 at a2e46cfa the node counted as slow for 21 s, and in 920007082 at e95965ad for 19.6 s. A probation followed in each.

**Cause.** `health.Loss` lets its counts fade over 4 s, and clears a link at a quarter of the limit. The link had resent 300 of 16,000 packets. Once the node was relieved it got few new ones to outweigh those, so the count had to fade from 300 to about 1, which takes 4 s × ln 300. Ten times the losses add 9 s.

**Other options,** weighed on paper only.

| option | why not |
| --- | --- |
| Cap the counts. | A busy link would have a short memory, and a brief cut would make it lossy. |
| Forget a link's losses after 1,000 packets without one. | After a loss on all links the busy ones would forget first, and a quiet one would be blamed. |

**Fix.** The counts fade as before, and only the verdict ends. A heartbeat leaves its counts out once its sender has resent nothing for 4 s, so no message changes. The receiver lets its copy fade, since after a loss on all links the last one to be reported would otherwise be blamed. One more loss brings the verdict back at once. With this change alone, the two later seeds pass at their commits.

**Cost.** A node whose losses come in bursts more than 8 s apart gets its shards back between them, until its probation has doubled beyond that gap. `make sweep` and `workloads/lossy.json` were not run again.

**Tests.** `TestShardsGoHomeSoonAfterTheirNodeStopsLosingPackets`, and `TestABusyLinkIsSoonWellOnceItLosesNoPackets`, which took 26 s and now takes 4. Two more in that file show that a quiet link which loses 1% is never well for a whole probation in ten hours, and that no link is blamed when all recover.
