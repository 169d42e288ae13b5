# A busy node forgot its own stall

**Fixed.** A node counts a late tick as a stall only once it reads that another missed it. A busy one reads that in the long turn with which it wakes, and that turn's lateness replaced the stall's. It then learnt 84 ms in place of 200, and suspected the next node that stalled too soon.

**Fix.** Late ticks that follow each other count as the longest of them.

**Test.** `TestAShorterStallMakesEveryBusyClusterPatient` failed on one of its 20 clusters, once other changes had moved its timing.
