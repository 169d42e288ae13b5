# A node that lost packets counts as slow long after that has ended

**Open.** Rank 370: A busy node that lost packets can be listed with a slow network, and write no shards, for half a minute after the loss ends. Its probation begins only then. The other nodes serve meanwhile, so wait.

**How it showed.** Seed 7033424 at fb88b98a failed L4. A node counted as slow for 22 s after the last fault. Two of its shards then waited out a probation of 8 s, and it was still copying one of them when the 30 s were over. No answer was wrong.

**Cause.** `health.Loss` lets its counts fade over 4 s, and clears a link at a quarter of the limit. The link had resent 300 of 16,000 packets. Once the node was relieved it got few new ones to outweigh those, so the count had to fade from 300 to about 1, which takes 4 s × ln 300. Ten times the losses add 9 s.

**Options,** weighed on paper only.

| option | why not |
| --- | --- |
| Cap the counts. | A busy link would have a short memory, and a brief cut would make it lossy. |
| Forget a link's losses after 1,000 packets without one. | After a loss on all links the busy ones would forget first, and a quiet one would be blamed. |
| Keep the counts, but give no verdict while neither direction has lost a packet lately. | This looks right. The heartbeat must then say when the other end last resent one, and `make sweep` and `workloads/lossy.json` must show that a lossy node doesn't come and go. |

**Test.** `TestABusyLinkIsSoonWellOnceItLosesNoPackets`, which is expected to fail. It takes 26 s after a loss of 2% of 10,000 packets a second.
