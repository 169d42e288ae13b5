# A late removal of a fence let an earlier holder write

**Fixed.** A removal is judged as the deletion of a stream is. Any later write with a fence turns it away, even if the token is the same. [A late request undoes nothing](../late-requests.md) has the design.

**How it showed.** An independent test of clients' records against the promises found it. `fence remove` at token 5 timed out, and 5 was raised again. The removal then arrived, and an append with token 4 was stored.

**Cause.** The writer compared only tokens.

**Cost.** A removal usually takes a second round trip.

**Test.** `TestALateWriteDestroysNothingThatCameAfterItsCall`, and `TestALateCallUndoesNothing`.
