# Some reads stated no staleness, and locks no warning

**How it showed.** An independent check of the promises found that `ListTimers` and `ListPending` had no field for their staleness, that a list for Prometheus could be as stale as its URL allowed, and that `GetLock` and `WatchLock` listed dead contenders without the warning that look-ups have.

**Cause.** Each was added without them.

**Fix.** Both lists have `staleness_ms`. They allow none, so it is the time that the call took. A lock's queue has `expiry_held_reason`, also in Go's `LockState` and as a note of the command. Prometheus is sent no list that is over 10 s stale, as DNS and xDS already refused theirs.

**Cost.** For Prometheus, `max_staleness_ms` counts as 5 s at most. A watch of a lock carries the warning only with a queue that it sends anyway. The packages' iterators over timers, and the commands that list timers and pending events, show no figure.

**Tests.** `TestPrometheusIsSentNoListThatIsOverTenSecondsStale`, `TestALocksQueueCarriesTheWarning` and `TestListsOfTimersAndPendingEventsStateTheirStaleness`.
