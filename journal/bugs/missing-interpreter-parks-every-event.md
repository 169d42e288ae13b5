# A missing interpreter, or a closed output, parked every event

**Fixed.** Status 126 or 127 is no verdict if COMMAND has read none of its input. It is tried again each second, since its file may only be being replaced. Any failure while the member's own output has no reader ends the member.

**How it showed.** An independent test of the fixes to groups found it. `#!/usr/bin/env PROGRAM` without PROGRAM parked every event, and so did `consume -- cat | true`.

**Cause.** Every status of a process that had started counted against its event.

**Cost.** A COMMAND that reads only by opening `/dev/stdin` seems to have read nothing. If it exits 126 or 127, that event's stream waits.

**Test.** `TestAMissingInterpreterBlamesNoEvent`, `TestAMemberWhoseOutputIsClosedBlamesNoEvent`.
