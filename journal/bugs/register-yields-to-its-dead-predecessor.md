# After `recover`, `register` yielded to its dead predecessor

**How it showed.** An independent test of the registry recovered a cluster to before a service's restart. `register` stopped the healthy service.

**Cause.** It took any conflict for a successor.

**Fix.** It replaces an incarnation that is below its own last.

**Cost.** None.

**Test.** `TestRegisterReplacesAPredecessorAndYieldsToASuccessor`.
