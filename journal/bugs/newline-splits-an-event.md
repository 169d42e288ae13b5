# COMMAND took one event for two

**Fixed.** Without `--json`, `consume` and `watch -- COMMAND` exit 1 at an event with a line break. They name it, and neither acknowledge nor blame it.

**How it showed.** An independent test of groups found it. One event of two lines gave COMMAND the same input as two events, so a user's text could forge one.

**Cause.** Payloads were written as they are, each with a newline after it.

**Cost.** Such an event stops each member that gets it, until they are run with `--json`.

**Test.** `TestAnEventOfTwoLinesGoesToACommandOnlyAsJSON`.
