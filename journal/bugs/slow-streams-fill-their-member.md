# Backlogs behind slow handlers held up their member's other streams

**Fixed.** A member whose buffer is full, and which has nothing to take, drops what waits behind a batch that has been in hand for half a second. It releases that stream after the batch, and the node sends the rest again.

**How it showed.** Work on [large events in hand](large-event-holds-up-its-member.md) showed it. Four backlogs took all of a member's credit at one node.

**Cause.** Credit came back only as events were handled.

**Cost.** Up to a quarter of the buffer is sent again after each slow batch, and other streams still wait for up to a second. Unlike the fix that was undone for large events, this gives credit only for what has been dropped.

**Test.** `TestBacklogsBehindSlowHandlersHoldUpNoOtherStream`.
