# Two restores at once stored every event twice

**Found by** an independent test of the operator's tools.

**How it showed.** Both exited 0. A cluster with half a restore said that it had no problems.

**Cause.** A restore looked at its target, and claimed nothing.

**Fix.** The map takes one restore's id, ever, and status has the problem `restoring` until that one ends.

**Test.** `TestAClusterTakesOneRestoreAndSaysSoUntilThatEnds`.

**Cost.** The target needs cluster version 3. It must be wiped after any restore that fails past its claim.
