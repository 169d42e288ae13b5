# A save that only moves forwards was judged by state in doubt

**Fixed.** It is refused like any other conditional write.

**How it showed.** An independent test of recoveries lost a saved cursor, and then saved an earlier one without a revision. That was served as sure. A conflict also showed the old value, with no mark.

**Cause.** Only a revision counted as a condition.

**Fix.** `cursors.IsConditional` knows both. A conflict leaves out a value that is unsure.

**Cost.** Such saves fail until the cursor is replaced outright, or confirmed.

**Test.** `TestASaveThatOnlyMovesForwardsIsNotJudgedByStateInDoubt`.
