# A refused call of Lock took the lock

**Fixed.** Once the place exists, the answer has it, with `held` false, unless it has ended. A renewal whose look-up fails is `UNAVAILABLE`, since its caller may be the holder. A member's options are checked first.

**How it showed.** An independent test of limits found it. A token was at its limit of watches. Its calls of `Lock` got `RESOURCE_EXHAUSTED`, and yet were in the queue, with no ticket to leave it by.

**Cause.** The gateway registered the place, and then returned the error of its look-up or its watch as the call's. In the same way, a member with a bad TTL was refused only after it had created its group.

**Cost.** A caller without room for a watch learns of its turn only with its next call, up to 3 s later.

**Test.** `TestALockCallThatHasAPlaceIsNotRefused`, and `TestAMemberThatIsRefusedCreatesNoGroup`.
