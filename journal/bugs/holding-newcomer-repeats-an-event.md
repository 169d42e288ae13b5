# A newcomer that held a stream through a failover was given an event that had been handled

**Fixed.** One seed in 3,200 failed under G5. A member released a stream, the writer gave its next event to a newcomer, and the epoch ended before that progress was saved. The newcomer told the next writer that it held the stream, and had handled nothing that it could recap. The writer then began at the saved progress, though the former member alone knew of the later events.

**Cause.** The wait for the former member's answer applied only to a stream that nobody held.

**Fix.** It applies to any stream without a run in the epoch. A newcomer that recaps the stream still needn't wait.

**Test.** `TestANewcomerThatHoldsAStreamWaitsForTheFormerMembersRecap` failed before. Its first form passed, since its newcomer finished the later event, whose recap covered the earlier one.
