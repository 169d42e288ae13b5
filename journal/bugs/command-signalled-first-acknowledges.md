# A COMMAND that is signalled before its supervisor can acknowledge its batch

**Closed, and not fixed.** [An independent review](../reviews/of-what-no-system-can-do.md) agreed: COMMAND reported success, which is all that its supervisor can know. [The guarantees](../../docs/guarantees.md#consumer-groups) state it.

**The limit.** If a service manager signals every process, and COMMAND exits 0 on that signal before its supervisor has been sent it, the unfinished batch is acknowledged. Under systemd set `KillMode=mixed`, or have COMMAND exit 0 only when it has finished.

**How it shows.** A review of [the fix for signals](ctrl-c-skips-the-rest-of-a-batch.md) suspected it. Signalling COMMAND first shows it every time.

**Why it has no fix.** Until its own signal comes, the supervisor sees just what it sees of a COMMAND that has finished. A wait after each batch would only narrow that. To see COMMAND's signals it would have to trace it, which breaks debuggers and setuid programs.

**Test.** `TestACommandThatIsSignalledFirstAcknowledgesOnlyByExitingWithZero`.
