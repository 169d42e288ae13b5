# COMMAND took one event for two

**Fixed.** Without `--json`, `consume` and `watch -- COMMAND` refuse an event with a line break. They name it, and neither acknowledge nor blame it.

**How it showed.** An independent test of groups found it. One event of two lines gave COMMAND the same input as two events, so a user's text could forge one.

**Cause.** Payloads were written as they are, each with a newline after it.

**Cost.** Such an event ends a watch, and [holds up its stream](one-newline-ends-every-member.md) in a group, until they are run with `--json`.

**Test.** `TestAnEventOfTwoLinesGoesToACommandOnlyAsJSON`.
