# `archive discard` against an unclaimed copy deleted the running original's events

**Found by** an independent test of the fixes.

**How it showed.** In a drill, the command was given the copy's address and the original's era. It exited 0, and the original could then read 1 of its 21 events.

**Cause.** Every documented use follows a claim, so nothing checked for one.

**Fix.** It refuses while the cluster's newest snapshot says that the archive is held.

**Test.** `TestACopyThatHasClaimedNothingDiscardsNothing`.

**Cost.** A discard straight after a claim may have to be repeated.
