# A late deletion erased events that were appended after its repeat

**Fixed.** All three clients and the commands say how far they had seen the shard, and the writer turns the deletion away if the stream may have changed since. gRPC and HTTP callers can give `seen`. [A late request undoes nothing](../late-requests.md) has the design.

**How it showed.** An independent test of clients' records against the promises found it. `tideline delete` timed out behind a stalled proxy. It was repeated, and an event was appended. The first call then arrived, and the event was gone.

**Cause.** A deletion without `if_last` removed everything up to wherever its record landed.

**Cost.** A deletion usually takes a second round trip and leaves a refusal in the log. Appends to a stream that overtakes it twice wait for the third attempt, for 0.4 s at most.

**Test.** `TestALateWriteDestroysNothingThatCameAfterItsCall`, `TestALateCallUndoesNothing`, and "late and lost writes" in `TestPackages`. `TestAStreamThatChangesInEveryRoundTripCanBeDeleted` guards against starvation.
