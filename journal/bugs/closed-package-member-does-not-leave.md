# A package's member did not leave when its client closed

**Fixed.** `close` first ends every member, and waits for its leave as for other farewells. In Python, a member also leaves when `asyncio.run` cancels it.

**How it showed.** An independent test of the clients ran `consume` in a background task, and then called `close` or returned. The member kept its streams for a TTL, and up to 30 of 50 handled events stayed unacknowledged, against promise 78.

**Cause.** Python's `close` cut the member's connection before it could leave. `asyncio.run` cancels every task at once, and so ended the Consume call, without which a node takes no Acknowledge. TypeScript left only after `close` had returned, which is too late for `process.exit`.

**A trap.** Catching the cancellation is not enough, since gRPC cancels a call along with the task that reads it. So that task's `cancel` only ends the member. It does so before any handler wakes, or an interrupted event would count as failed, and might be parked.

**Left.** A Python handler that itself called `close` was cancelled in that call, so its member still expired. That was [fixed later](python-handler-that-closes-does-not-leave.md).

**Cost.** `close` may take up to 2 s longer, with a slow handler or node. So may the end of `asyncio.run`.

**Test.** `TestPackages`: Python's `test_a_member_leaves_at_close_and_at_the_end_of_its_loop`, and TypeScript's "close returns once a member has left".
