# A discarded event was parked again

**Fixed.** The failure of a retry counts only while its event is still parked.

**How it showed.** An independent test of groups found it. `group discard` during a retry exited 0. The event was parked again, and the next retry delivered it.

**Cause.** A failed retry wrote its key without looking.

**Cost.** None.

**Test.** `TestAnEventThatIsDiscardedDuringItsRetryIsNotParkedAgain`.
