# A late change to a group undid the next

**Fixed.** A change, a reset or a deletion of a group is judged as the deletion of a stream is. [A late request undoes nothing](../late-requests.md) has the design.

**How it showed.** An independent test of clients' records against the promises found it. `group set --park-after 1` timed out, and `--park-after 0` succeeded. The first then arrived, and the group parked events again.

**Cause.** A change named the generation, which only a reset moves.

**Cost.** Each takes a second round trip if the shard is being written meanwhile.

**Test.** `TestGoSaysWhatItHasSeenWheneverItReplacesOrDestroys`, and `TestALateCallUndoesNothing`.
