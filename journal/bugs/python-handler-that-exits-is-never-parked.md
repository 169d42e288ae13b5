# A Python handler that called `sys.exit` ended every worker, and was never parked

**Found by** an independent test of groups and timers.

**How it showed.** With `--park-after 1`, 15 workers in turn exited at one event, whose attempt stayed 1.

**Cause.** `SystemExit` is no `Exception`. So the batch went back as interrupted, and the member left cleanly, which is neither a failure nor a death.

**Fix.** It is the event's failure, and is raised again. So is any other `BaseException` but `KeyboardInterrupt`, and those are not raised again. An exit that a signal's handler raises is no failure, since it strikes whichever code is running. The first form looked for the installed handlers in the traceback, and an independent test showed that it missed one that had replaced itself. It now looks for a call that was given its caller's frame.

**Cost.** None.

**Test.** `test_a_handler_that_exits_has_failed_unless_a_signal_has_made_it`.
