# One event that made COMMAND exit 127 stopped all of its member's streams

**How it showed.** An independent test of the fixes found it, with a script that reads `/dev/stdin`. a2e46cfa parked the event and went on.

**Cause.** [Such an exit is no verdict](missing-interpreter-parks-every-event.md), and the member repeated the whole batch.

**Fix.** The member tries the events one by one, and sets aside only that stream.

**Cost.** That event is still never parked. Each try of it pauses the member for a second.

**Test.** `TestAnEventWithoutAVerdictHoldsUpOnlyItsStream`.
