# `Watcher.Next` went on after its context had ended

**How it showed.** An independent test of the clients ended a leader's turn, and its watcher gave the 990 events of its backlog.

**Cause.** The context was looked at only when the queue was empty.

**Fix.** It is looked at first.

**Cost.** One `ctx.Err` for each event.

**Test.** `TestNextYieldsNoBacklogOnceItsContextHasEnded`.
