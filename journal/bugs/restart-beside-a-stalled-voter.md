# A clean restart beside a voter that had just stalled or frozen stopped the epoch store

**Cause.** A stalled voter still sends heartbeats, so the stopping one counted it towards a quorum, and left at once. The leader then proposed a change that could not be committed, which made the keeper forget the farewell. And a voter that had just frozen could be chosen as the keeper, so that no farewell was left.

**Fix.** A voter counts only while it can sync, and the leader proposes no change of members without a majority of those. A stopping voter turns to the other one if its keeper fails before it has sent a ticket. Without a ticket that node can't hold the farewell, so there is still only one keeper.

**Tests.** `TestACleanRestartBesideAStalledVoterNeedsNoOperator` and `TestACleanRestartBesideAVoterThatHasJustFrozenNeedsNoOperator`.

**Cost.** SIGTERM beside a stalled voter can take 3.5 s longer, as it does beside a dead one.
