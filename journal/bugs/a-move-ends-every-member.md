# A move of the cluster ended every member, and repeated handled events

**Fixed.** An independent test of the operator's tools moved a stopped cluster, which was back in 3 s. A member with a TTL of 60 s handled about 30 events again.

**Cause.** A move begins a history, as a recovery does. A member ended itself at any change of history, since its offsets may be those of other events there. A gateway refused its receipts for the same reason.

**Fix.** Routes say which histories began with a move. A member goes along if nothing else lies in between, and every epoch that it has heard from is in the map that the move went on from. So one that has seen the original of a copy go on still ends. A receipt has the map's version for the same test.

**Cost.** None. Clients of 0.5.0 ignore the new field.

**Test.** `TestAMoveOfTheClusterEndsNoMemberAndRepeatsNoEvent`.
