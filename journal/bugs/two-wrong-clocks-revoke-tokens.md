# Two wrong clocks of five revoked every token that expires, and dated later events 100 days ahead

**Found by** a review of failures under load, which gave real nodes wall clocks of their own.

**How it showed.** Two of five nodes were 100 days ahead for under 9 s. A token with 90 days to live was revoked for good, and 16 and 14 of 40 streams went on dating new events ahead, even after a rolling restart. Neither status nor a log mentioned a clock.

**Cause.** A node trusted its clock if any one other member agreed, and the leader revoked a token at the first reading beyond its end.

**Fix.**
- A node whose clock is over 30 s from the median of the members' clocks goes by the median. In a tie the earlier clock counts.
- If the median jumps ahead, the node runs on from before the jump for a minute. One bad time server usually feeds every node.
- A token is revoked at its end only if the clocks ran through that moment. If they jumped over it, or the node started after it, the token is refused, and revoked after 6 h without a jump.
- The archive's wait after a claim, and a quota's ages, went by the machine's own clock. They now go by the same one.
- Status has the problem `clock_skew`, the log says when it begins and ends, and `tideline_clock_skew_seconds` has each node's difference.

**Weighed.** To keep every expired token for hours is simpler, but its name would stay taken in the usual case. A longer wait after a jump would date events in the past for that long after a true correction, or after a laptop's sleep.

**Test.** The stories of `wrong_clocks_test.go`, and `TestClocksThatJumpAheadEndNoTokenAndDateNoEvent` on real nodes. The review's script passes unchanged.

**Cost.** After a true step ahead of most clocks, events' times and tokens' ends are late for a minute. A token that expired while the cluster was down keeps its name for 6 h, unless it is revoked by hand.

**What remains.** If most clocks stay ahead for over a minute, or are ahead when the nodes start, the shards that are written meanwhile keep that time until the true one reaches it. Nothing in the cluster can tell that from a correction.
