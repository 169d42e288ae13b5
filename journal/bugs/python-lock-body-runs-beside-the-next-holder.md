# A Python lock's body went on beside the next holder

**Found by** an independent test of the clients.

**How it showed.** The holder of a lock of 4 s was cut off, and its body computed for 0.3 s between awaits. In ten turns of ten it began two or three more steps, up to 0.8 s after another process had the lock.

**Cause.** The cancellation took three turns of the loop: a timeout woke a task, which moved a second timeout, which cancelled the body. And even one timer runs after the tasks that are ready already. A group's handlers had that second flaw too.

**Fix.** The clock is read just before each step of a lock's body or a handler, and of the tasks that those have started (`_exclusive.py`). asyncio schedules every step by the loop's `call_soon`, so that method is wrapped while there is such work. Once the lease has run out, the step raises `CancelledError`. Tasks in a `TaskGroup` wait up to five turns, so that the cancellation reaches them first.

| other way | why not |
| --- | --- |
| One timer, early by a few recent turns | A guess. One long step after many short ones gets past it, and the margin for the longest turn that the docs allow is the whole TTL. |
| Cancel from the thread that renews | `Task.cancel` isn't safe from another thread, and it needs the interpreter's lock. |
| Step the body's coroutine ourselves | It takes the task away from asyncio, and from libraries that inspect it. |

**Cost.** One more Python call for each of the loop's callbacks, while a lock is held or a handler runs. A member whose handlers do nothing went from about 99,000 events a second to 75,000, with the other changes to members. A loop whose class takes no attributes has only the timer. asyncio's own and uvloop's take them.

**Test.** `test_exclusive_work_begins_no_step_after_one_that_has_outlasted_its_lease`, for locks and handlers, alone, in `gather` and in three nested task groups.
