# The packages ignored a `RetryAfter` inside another error

**Found by** two independent tests: one that used Tideline as a workflow platform does, and one of other systems' bug reports.

**How it showed.** A Python handler raised `RetryAfter(60)` in a `TaskGroup`, and its event was tried five times in 1.7 s, and parked. A `timedelta`, which `set_timer` takes, had the same effect.

**Cause.** Both packages tested only the outermost error, where Go looks through wrapped ones. Python's constructor raised `TypeError` for a `timedelta`.

**Fix.** They look through causes, and through an `ExceptionGroup` or an `AggregateError`, and take the longest delay. Python's takes a `timedelta`.

**Cost.** None.

**Test.** "a RetryAfter is found in" a group or a cause, in each package's own tests.
