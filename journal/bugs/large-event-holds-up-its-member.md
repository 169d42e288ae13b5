# A large event in a slow handler held up its member's other streams

**Fixed.** An event over a quarter of the buffer takes no room in it while it is in hand. A gateway charges the token for all that a member holds.

**How it showed.** A review found it: with one event of 1 MiB in hand, a member got nothing else from that node.

**Cause.** Credit came back only when an event had been handled.

**Cost.** A member holds those events beside its buffers. [Events that wait behind slow handlers](slow-streams-fill-their-member.md) still fill them.

**Test.** `TestALargeEventInHandHoldsUpNoOtherStream`.
