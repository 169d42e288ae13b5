# Large timers were listed one a page

**Found by** an independent test of groups and timers.

**How it showed.** With 256 shards and payloads of 17 KB, `timer list` printed 456 of 2,000 timers in 30 s.

**Cause.** Each shard stops at its share of a page, which was one timer, and the merge kept only what was below the lowest shard's end.

**Fix.** `ListTimers` asks again those shards that may have more for the page, for four times as much each time. Every page but the last is full.

**Cost.** A page can take a few round trips. It still begins with one look-up in every shard.

**Test.** `TestEveryPageOfTimersButTheLastIsFull`.
