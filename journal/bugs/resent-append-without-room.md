# A resent append that found its token's budget full was settled as unknown at once

**How it showed.** An independent tester found it. With `--max-token-memory 64MiB` and no quorum, 3,695 of 61,000 resent appends got the outcome `UNAVAILABLE` within milliseconds.

**Cause.** Such an append can't be refused, since an earlier call may yet store it. So it was called unknown, which settles its sequence.

**Fix.** It gets no outcome. The call starts nothing more, and ends with `UNAVAILABLE` once the earlier appends have theirs. The producer resends the rest.
An independent tester noticed that such a call read nothing more and yet kept its pulse, for up to 30 s if an earlier append waited for a silent shard. It now says `cut_off` after a second without an outcome (`TestACallThatCanStartNothingMoreSendsItsCallerAwayAfterASecond`).

**Test.** `TestAResentAppendThatFindsNoRoomEndsItsCallWithoutAnOutcome`. The tester's script now settles none early.

**Cost.** The producer has to make a new call, and its later appends wait for that. One that is sent away resends its earlier appends too.
