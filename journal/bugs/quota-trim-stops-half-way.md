# A quota's trim stopped after some writers' part

**How it showed.** A loop of `TestAQuotaDropsOnlyWhatDoesNotFit` on busy cores: in one of 36 runs the namespace stayed at over 99% of its quota, where promise 123 wants about fifteen sixteenths. The logs don't show the counts, so the cause is inferred from the same result in a test of the package.

**Cause.** Writers hear of a trim in the answers to their reports, up to a fifth of a second apart. If the first one's part brought the namespace within its quota, the leader dropped the round before the others had heard. Their shards then kept older events than those that had gone.

**Fix.** Once a writer has been told of a trim, the round lasts until every writer that reports for it has been told too (`halfDone` in `quota/round.go`). A writer that falls silent holds it for no longer than its report counts, which is 2 s.

**Cost.** If streams were deleted just as a trim began, the later writers still gave up their part of it. [A deletion now calls it off](deletion-comes-too-late-for-a-trim.md).

**Test.** `TestEveryWriterTakesItsPartOfATrim`. Of 1,000 seeds, 86 failed without the fix, and the worst left 99.9%. None fails with it, and the test keeps the first 200.
