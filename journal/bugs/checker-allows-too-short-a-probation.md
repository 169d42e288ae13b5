# The simulator allowed too short a probation

**Fixed** in the checker. The product was right.

**How it showed.** Once fixes to groups had changed its timing, seed 2337 broke L4: a home stayed out of its shard's open epoch for 34 s.

**Cause.** A departure doubles a probation if it comes 4 s or more after the last. The checker timed each by when any node first had its map, and found 3.64 s between two. The shard's next writer had the second map 0.4 s later, and so found 4.06 s. Each node counts for itself, and they needn't agree.

**Fix.** The checker also counts by when each running process saw the maps, and allows the longest. It still asks no node.

**Test.** None of its own. With this change that seed passes at the commit at which it failed, and any change of timing plays it differently.
