# One conditional append held up other callers' while the archive failed

**Fixed.** The writer answers `ARCHIVE_DOWN`, which ends the append, in place of `RETRY`.

**How it showed.** With the directory away, one `curl` made a conditional append to an evicted stream, which took 30 s to be refused. Another's plain append to the same shard got no answer meanwhile.

**Cause.** A client's writes to a shard go in order, and a gateway's callers share a client.

**A bucket that hangs** would still have cost each such append 3 s, one after another. So they fail at once while a read that was given up is still waiting, and one such read is kept going until the bucket answers.

**The price.** A single failed request now refuses the append, which was retried before.

**Test.** `TestAConditionalAppendThatNeedsTheBucketHoldsUpNoLaterOne`.
