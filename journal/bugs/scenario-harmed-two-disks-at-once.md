# A random scenario harmed a second disk while the first still counted as damaged

**Fixed.** The fault was the simulator's. It now waits until the node has cleared its mark of damage.

**How it showed.** The simulator, seed 880005425 at a2e46cfa, failed L1: a dead lease outlived its TTL in a calm cluster. That was only the first check to notice that all four shards were waiting for `accept-loss`. Seed 930009289 at 5890bab9 took the same course.

**Cause.** n1's log was damaged at 21.44 s. By 22.94 s it had every record back, and would have cleared its mark within a sweep or two. At 22.98 s the scenario looked at the disks and took them for repaired, though status still said "the disk has lost data". It killed n1 at 23.02 s, wiped n3 at 23.08 s, and cut n2's power. That left one damaged disk, one lost and one unproved, which is beyond the fault model. The cluster rightly asked for an operator, and gave no wrong answer.

**Fix.** `Cluster.Exposed` also wants no disk to be marked as damaged. A clean status still allows the next harm at once. Every wait for repair now also fails if a mark is never cleared. With that change alone, the seed passes at a2e46cfa.

**Cost.** None.

**Test.** `TestADiskMayBeLostTheMomentThatADamagedOneCountsAsRepaired`, which ends in the same wait without the change.
