# Changed tests of the commands, HTTP, the conformance suite and the packages

- **TestAnEventOfTwoLinesGoesToACommandOnlyAsJSON: sound.** Its first form wanted a member to exit at such an event, which ended every member in turn. It still checks the message, and that the next run gets the event. TestAnEventOfTwoLinesHoldsUpOnlyItsStream adds that other streams go on. Neither checks that a later event of the same stream waits. Both passed twice.
- **TestRegisterKeepsItsServiceRunningUntilItCanRegisterAgain: as strict.** The old one was not wrong, but filled the shard while its command's time ran. The shard is still full when `register` wakes, and the test now waits for an expiry, not only a mark. The new one passed twice, and the old one once, on today's code.
- **TestTheSenderOfATooLargeRequestHearsItsRefusal: stricter.** Its body is larger, and it has one more case, which alone may skip a 100. The old and the new pass today. The new one fails with a2e46cfa's meter.go.
- **lab/audit/conform.go: as strict.** The faults and the judge are the same, and `-upgrade-from` is a further run. Both runs passed with three clients.
- **The packages' tests of `update` and `put`: looser, with reason.** They repeat after an unknown outcome, which a lost answer now rightly gives, and still check what is stored. `store` would also accept a put that always ends as unknown. a2e46cfa's forms pass with today's packages, and so do today's 19 and 21 tests.
- **A lock that reaches no node: rightly dropped** from the calls that are refused, since a lock was already documented to wait through any outage. This is from reading.
- **"A contender that gives up leaves the queue": weaker, and the old one was not wrong.** It wanted the place gone when the call returns, and fails with both of today's packages. The new one waits for up to 120 s. That follows a documented change, by which leaving holds up no cancellation. It has a cost: a program that gives up and exits without `close` now leaves its place for a TTL, in both languages, where a2e46cfa left none. With `close` it leaves none. Go waits up to 500 ms for this, and the changelog's steps don't mention it.
