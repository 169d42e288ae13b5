# A Python leader that consumed worked on beside the next holder

**How it showed.** An independent test of the clients cut off a leader that awaited `consume` inside a TaskGroup inside its lock. The group's other task ran for 2.8 s after the lock had passed on. Awaiting an inner lock gave 0.44 s.

**Cause.** A cancelled `consume` waited for an acknowledgement and a leave that could not get through, and the TaskGroup heard nothing meanwhile. A contender that gave up, and `close`, waited in the same way.

**Fix.** All three wait through `_leeway.allow`, which ends when any lock or handler in the process has no lease left. The tidying goes on in the background. Never waiting would be simpler, but a program that exits without `close` would then leave its place behind for a TTL.

**Cost.** A cancelled `consume` waits 0.5 s at most for its leave, and `close` 2 s more.

**Test.** `TestPackages`, Python's `test_no_call_holds_up_the_cancellation_of_a_lost_locks_body`.
