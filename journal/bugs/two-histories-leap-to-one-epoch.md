# A moved cluster and its parent leapt to the same epoch

**Found** before any release had it, while a story was restaged because its mutant had survived.

**How it showed.** A cluster was moved by copying, and the old machines started again in the same second, out of reach. When their disks later joined the moved cluster, its acknowledged events were replaced by the parent's, on 30 seeds of 30.

**Cause.** A leap goes to the epoch that the clock's second gives. That overruled the distance which a new history keeps from its parent's epochs. In 0.4.0 only the copy leapt, and now [every cold start does](../leaping-after-a-doubtful-end.md).

**Fix.** A leap's epoch has its history's scatter added, as a recovery's floor has.

**What remains.** That needs cluster version 4, since 0.4.0's nodes must compute the same map. So finish the upgrade before you move a cluster.

**Test.** `TestDisksOfAMovedClustersParentBringNothingOfTheirOwn`, which now starts both sides together.
