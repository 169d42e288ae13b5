# Python counted interrupted events as failed when its tasks were cancelled one by one

**Fixed.** A handler whose own task is cancelled has been interrupted, whoever did that. If only a task that it awaited was cancelled, or it raises something else as it tidies up, the event fails only if that happens twice in a row. A member ends as cancelled when any of its own tasks or its client's is. Handlers that use a second client or a lock needed [a further fix](python-still-blames-events-at-shutdown.md).

**Found by** an independent test of the clients.

**How it showed.** A program shut down by cancelling and awaiting each of `asyncio.all_tasks()` in turn. In a reproduction with `park_after=1` and 12 handlers at work, 18 of 20 runs parked up to 11 good events. Now none of 20 does.

**Cause.** A handler counted as interrupted only if its member had ended first. `asyncio.run` cancels all tasks before any wakes, which hid this.

**Other ways.** To take every `CancelledError` for an interruption would have a handler that always raises one retried without a pause, and never parked. `Task.cancelling` alone won't do either: it misses a cancelled child, and before Python 3.13 a `TaskGroup` that fails may leave it raised.

**Cost.** A handler that raises `CancelledError` by its own fault is run once more before its failures count. One that cancels its own task is never blamed.

**Test.** `TestPackages`: Python's `test_an_event_does_not_fail_if_its_handlers_tasks_are_cancelled_singly` and `test_an_event_fails_if_its_handler_keeps_raising_a_cancellation`.
