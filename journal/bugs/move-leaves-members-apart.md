# An uncommitted entry kept members out of a moved cluster for good

**Fixed.** A member that didn't vote follows a move whatever its log has beyond its applied map.

**How it showed.** An independent test of the core log moved five nodes after a power cut that left a Raft entry only on the two that don't vote. They stayed apart, and 10 to 12 of 16 shards were down. Status offered `vouch` and empty disks, which lost records.

**Cause.** No node whose log was newer than the fork would follow. But the fork is the newest log among the voters, and an entry that no voter has was never committed.

**Fix.** That rule now holds only for a node that was a voter at the fork. One that has applied a later entry still stays apart. `lab/model/restart` already shows that the fork has every committed entry.

Status no longer offers `vouch`, a removal or an empty disk for a member that it can see running at another address or in another history. The nodes' own messages about histories say to keep the disks.

**Cost.** None.

**Tests.** `TestMembersWithAnEntryThatNoVoterHasFollowAMove` and `TestStatusNeverAdvisesGivingUpADiskThatIsRunning`.
