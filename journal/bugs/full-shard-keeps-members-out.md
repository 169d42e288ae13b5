# A full shard kept a group's members out, and refused to resume them

**Fixed.** Both were leads of an independent test of groups, in one of whose runs 11 members were refused.

**Joining.** A group's own backlogs could take the last of a shard's room, and only a new member could have ended them. Progress now doesn't grow into the last 64th. A restore and a group's beginning may use it all. So a nearly full shard refuses progress a little sooner.

**Resuming.** The first resumption added the term to the member's registration, which a full shard refused. A node's failure then interrupted its handlers. A gateway's member now has a term of fixed length from the start.

**Tests.** `TestAGroupsBacklogLeavesRoomForItsMembers` and `TestAMemberIsResumedInAShardWithoutRoom`.
