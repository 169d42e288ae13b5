# Python parked good events at shutdown if their handlers used a second client or a lock

**Fixed.** An event doesn't fail if its handler's error comes from a client whose tasks have been cancelled, even wrapped or in a group. It comes again after about 0.1 s, and the member warns once. A lock whose renewing task was cancelled fails an event only if that happens twice in a row. A client also ends its appends when others cancel `_send`.

**Found by** an independent test of [the earlier fix](python-blames-events-for-cancelled-tasks.md).

**How it showed.** A program with `park_after=1` cancelled and awaited its tasks one by one. If its handlers appended through a second client, 4 of 15 runs parked 7 to 86 good events. If they held a lock, 10 of 30 parked 1 to 3. Now none of 30 does, either way.

**Cause.** Only a `CancelledError` was excused, and a halted client ends only its own members. The first case was a regression: such an append [used to hang](python-append-in-finally-hangs-at-exit.md), and was now refused at once. A lock's cancelled task became a `LeaseLostError`. With only `_send` cancelled, an append ran until its timeout.

**Other ways.** To end the member would raise an error from `consume` in the middle of a shutdown that expects none. To excuse every `CANCELLED` would never park an event whose handler uses a client that the program has closed. That still counts as the handler's failure, as in the other languages.

**Cost.** A member whose handlers go on using a halted client repeats their events, and parks none, until it is ended.

**Test.** `TestPackages`: Python's `test_an_event_does_not_fail_if_another_clients_tasks_are_cancelled`, `test_an_event_does_not_fail_if_the_task_that_renews_its_lock_is_cancelled` and `test_an_append_is_refused_once_the_task_that_sends_it_is_cancelled`.
