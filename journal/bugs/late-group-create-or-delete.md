# A group's late creation undid its deletion, and the reverse

**Fixed.** A creation says how far its client had seen the shard. `CreateGroup` sends it even if the group exists, and the writer then counts the name as changed.

**How it showed.** An independent test of the fixes for late requests found it. One command was held for 4 s and gave up. A deleted group came back, and one whose creation was acknowledged vanished.

**Cause.** A creation had no bound, since it replaces only an absence. That of an existing group was only a read, and so overtook nothing.

**Cost.** One more round trip for a creation, and a record for that of an existing group. [A join](reset-succeeds-beside-a-member.md) has since come to do likewise.

**Test.** The cases for groups in `TestGoSaysWhatItHasSeenWheneverItReplacesOrDestroys`.
