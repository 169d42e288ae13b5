# A clock that jumped ahead and came back ended a token at that node for good

**How it showed.** An independent test of the core found it. After a brief jump of one node's clock, that node refused a token that had not expired, until it was restarted.

**Cause.** The guard ended the token's pass by the machine's own clock, and kept the ended pass for as long as the token was in the map.

**Fix.** The guard goes by the clock that the leader uses, which is at most 30 s ahead of every other member's. So a jump at one node ends no session, and no lease with it, unless the token is within 30 s of its end. If a pass does end, and the clock comes back before the leader has revoked the token, the next caller gets a new one.

**Cost.** If all the other members' clocks are behind, a token lasts as long at this node as at them, less 30 s.

**Tests.** `TestATokenIsTakenAgainOnceAClockThatJumpedHasComeBack` and `TestOneNodesClockEndsNoTokenByJumpingAhead` fail without it.
