# A replaced node that ran on could keep a revoked token working

**How it showed.** A review of [an earlier fix](removed-nodes-keep-a-revoked-token-working.md) found it, and an independent test showed it on real nodes. Three of five nodes are cut off, and the name of one goes to a new machine, which replaces it. A revocation then returned, while the three were still most of their own map.

**Cause.** Only an operator's removal was counted. A successor at the same address was taken for proof that the node had stopped.

**Fix.** A replaced node counts as a removed one does, which the model's search `replacement` already covers.

**Cost.** In a cluster that has ever replaced a disk, every revocation takes two seconds.

**Test.** `TestARevocationCountsANodeThatWasReplacedWhileOthersAreCutOff`, and mutant 22l.
