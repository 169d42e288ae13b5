# A node that took over shards held more of its groups' streams than their bound

**Fixed.** Saved backlogs beyond the bound stay dormant in the ledger. Each becomes a stream when there is room, when a member says that it has handled some of it, or when retention has removed it all. The lag counts them.

**How it showed.** An independent test of the fixes found 3.2 GB of such streams on one node, against a bound of 0.94.

**Cause.** A dispatcher loaded all of its saved backlogs, and the bound only kept it from adding more.

**Cost.** At the bound, a dormant stream waits behind the four that each group has in a shard in any case, as new streams do. `tideline groups` says so. If retention removes part of a dormant backlog, the gap is counted once it is loaded.

**Tests.** `TestAWriterThatTakesOverKeepsItsGroupsWithinTheirBound` and `TestBacklogsThatANewWriterHasNoRoomForAreCountedAndHandled`.
