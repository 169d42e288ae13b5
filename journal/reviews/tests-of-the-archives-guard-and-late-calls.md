# A review of the tests of doubts, late calls and partial answers

The tests named here were read against their earlier forms, and pass at d12b1ac1.

- **`GuardArchive`.** The old check was wrong: clients go on after a loss, and a restore must leave out what they delete. The new excuse is narrow. The removal must have asked for that event, been kept by its epoch, and be committed and neither lost nor unsure. It takes the last three from the nodes' own map, so it can't catch a map that wrongly calls a deletion sure. Seed 4191 was not run again.
- **Mutant A3b.** It now disables both guards of another history's packs, and `TestARecoveryFromAStaleMapKeepsTheArchive` catches it (run). That is a fair mutant of the rule, but it no longer shows that the first guard is needed by itself.
- **`TestAGroupGoesOnAfterARecoveryAndIsToldOfIt`.** The old test wanted a group in doubt to be served, against promise 137. The new one confirms first, and asserts the same. It doesn't itself check that nothing comes before the confirmation. On real processes, two `consume` commands and two Python members got nothing in doubt. Afterwards, those whose groups were left alone got the resyncs and every event, and those of a reset or deleted group ended.
- **`TestALargeServiceFillsTheAnswer`.** 4,092 records in place of 4,093 is the room of the mark, and the count is still exact. On real processes, each of 264 UDP answers was truncated or marked just when it was partial, and fitted its offer. TCP was not tried there.
- **`TestALateCallUndoesNothing`.** Stricter. Each old case keeps its calls and codes, the exemptions are gone, and the compared state now has parked events, queues, members and the number of events. The explicit check for a conflict's details is gone, but without them the next call is malformed and the test fails. The cases that learn nothing use their conditional forms, so they say nothing of a late first `Lock` or a plain `Append`. `TrimStream`'s and the others' events are compared only by number.
- **The quota tests.** `meterWith` now refills for a second, since a bucket starts empty, and an expected failure became a plain test. Neither is looser. The package's tests miss that a first batch larger than the rate leaves later appends waiting instead of refused.

Read, but not run:

- **`TestACursorFromASiblingHistoryGetsOneResync`** confirms the recovery before its backup, and asserts the same.
- **The stories of late timers, late purges and lost checkpoints** keep their assertions, and two are no longer expected to fail.
- **`TestALockCallWithAnotherTTLIsRefusedAndRenewsNothing`** now has its fake writer refuse the TTL. So "renews nothing" holds only with a writer of this release. On real processes, such calls let the place expire.
- **`TestALargeEventInHandHoldsUpNoOtherStream`** is weaker: it now expects to fail, because its fix was taken back. The known issues list that.
