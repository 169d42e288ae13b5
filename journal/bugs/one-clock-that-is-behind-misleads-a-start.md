# One clock that was behind misled the nodes that started beside it

**Found by** an independent test of [the median of the clocks](two-wrong-clocks-revoke-tokens.md), before any release had it.

**How it showed.** Three real nodes started 2 s apart, and the first one's clock was a day behind. For a minute two of them dated events a day back, so a read since a time missed those. On disks that were put back from snapshots, fencing tokens went back.

**Cause.** A node took the first median of most members for the steady time. Of two clocks that is the earlier, and a node on an empty disk has only its own. The true median then counted as a jump ahead, which is held back.

**Fix.** There is no steady time until most members' clocks agree.

**What remains.** If only two of three nodes have run since they started, and their clocks differ, the earlier one counts until the third is heard.

**Test.** `TestOneClockThatIsBehindMisleadsNoNodeThatStarts`.
