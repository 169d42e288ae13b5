# A start at a time hung after a large deletion

**Fixed.** The search passes removed events in whole pages. Every unary call has one deadline for all its steps, as have the Go client's calls about groups and to every shard.

**How it showed.** An independent stress test deleted a stream of 2,000,000 events. A watch with `since` and a group with `from` then gave no answer in 45 s.

**Cause.** Each stub filled a scan's limit of one record, and so took a round trip. Each step of a call without a deadline had 30 s of its own.

**Cost.** The search still reads the stubs: 3.3 s for those 2,000,000, on busy cores. A call of many steps that used to take over 30 s now needs a deadline of its own.

**Tests.** `TestASearchByTimePassesRemovedEventsInPages` and `TestACallWithoutADeadlineGetsOneForAllItsSteps`.
