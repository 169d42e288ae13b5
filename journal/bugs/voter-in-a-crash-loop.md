# A voter in a fast crash loop put off every election, and kept its vote

**Cause.** Each boot's fence began a new term. The others took that for an election, and left time for it. The node was never silent for long enough to be replaced.

**Fix.** A fence's term is no election. A member that has started four times in a row, each within 3 s of the last, loses its vote to a spare, and is given none.

**Test.** `TestTwoVotersGoOnBesideOneInACrashLoop`.

**Cost.** None. Each of its boots still costs an election.
