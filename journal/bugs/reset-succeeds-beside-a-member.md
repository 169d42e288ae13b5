# A group's reset succeeded if a member joined meanwhile, and ended that member

**Fixed.** A member that has registered overtakes resets and deletions, and then checks the generation. A reset or deletion that is overtaken looks for members again (`client/generation.go`). So a deletion that was given up can't undo a later join either.

**How it showed.** An independent test of groups and commands found it. It started a reset and a member together.

**Cause.** The check for members is in one shard, and the write in another.

**Cost.** A join takes two more round trips and one more record, and needs the shard of the group's name each time. The member, the operator's client and that shard's writer must all be of this release.

**Test.** `TestAJoinOvertakesAResetOrDeletionThatFoundNoMembers`, `TestAJoinThatAResetOvertakesIsOfTheNewGeneration`.
