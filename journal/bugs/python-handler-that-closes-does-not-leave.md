# A Python member didn't leave if its own handler closed the client

**Fixed.** A `close` that a handler of that client calls goes on when the handler is cancelled. If the handler has been cancelled already, it doesn't wait at all, since a member leaves only once its handlers have returned.

**Found by** the developer of the fix for [members of a closed client](closed-package-member-does-not-leave.md), as a case that this left.

**How it showed.** A handler closed its client at the third event of a batch. The group still listed the member, and all three events were unacknowledged, against promise 78. Now the member has gone, and only the third is left.

**Cause.** `close` ends the member, which cancels its handlers, and so the caller of `close`. A cancelled `close` cut the connections at once, before the member could leave.

**A trap.** If a handler closes in its `finally` at the end of `asyncio.run`, nobody awaits the closing, and Python complains of a pending task. So a cancelled `consume` waits for it.

**Cost.** Such a `consume` may take up to 500 ms longer. The event whose handler called `close` comes again.

**Test.** `TestPackages`: Python's `test_a_member_leaves_if_its_own_handler_closes_the_client`.
