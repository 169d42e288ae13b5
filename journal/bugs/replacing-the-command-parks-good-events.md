# Replacing COMMAND parked good events

**Fixed.** Only a COMMAND that has started can fail an event. Otherwise the member says why, and tries again each second.

**How it showed.** An independent test of groups found it. While COMMAND's file was being written, missing or not executable, all ten events were parked.

**Cause.** Every error counted against the event, unless it was on a short list.

**Cost.** The member's streams wait meanwhile.

**Test.** `TestACommandThatCannotStartForNowBlamesNoEvent`.
