# The failed seeds of chaos, played again

All 21 seeds that failed in [the hour at ac492701](seeds-and-chaos-at-ac492701.md) passed, in one run each. So did eight new ones, 843692800 to 843692807. None lost a live lease, and the longest wait of an acknowledged append was 9.6 s.

The builds had the fixes to [the read-back](../bugs/bench-takes-expired-records-for-lost.md), [the judge](../bugs/chaos-blames-a-true-refusal.md) and [ended calls](../bugs/ended-call-passes-an-append.md). The new seeds ran at cb0eb0a7, and the others on a build from half an hour before.

| seeds, by their last three digits | how they had failed |
| --- | --- |
| 684, 726, 758 | Refusals for a full disk |
| 704, 707, 713, 716, 722, 743, 749, 750 | P1a in the read-back |
| 683, 689, 697, 737, 739, 741, 753 | Unknown outcomes |
| 705, 721, 745 | Timeouts |

One seed ran at a time, on three cores, while the machine's load average was 80 to 430. That is half as much CPU again for each seed as in that hour. A seed doesn't repeat its timing, and most of these had passed a replay before the fixes too. So the runs show no regression, and the fixes' own tests are their proof. We did not check whether any run met a thinned page, or needed the judge's new excuse.
