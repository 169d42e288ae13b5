# Over a slow link, a restore always stopped part way

**How it showed.** An independent tester restored 76 MiB at 20 and at 10 Mbit/s. It failed with "no answer" in 3 runs of 3, with no fault, and starting again failed in the same way.

**Cause.** The restore queued as much as the client allows, 32 MiB, and each append's 10 s ran while it queued. That needs 27 Mbit/s.

**Fix.** It keeps at most 4 MiB unanswered, and a restore that times out advises a higher `--timeout`. The tester's case now succeeds at 20 Mbit/s, with the link full.

**Cost.** A restore moves at most 4 MiB in each round trip, so it may be slower over a fast link to a distant cluster. That was not measured. An independent tester of the fix still needed a higher `--timeout` at 10 Mbit/s and below, for a file of the older format.

**Test.** `TestRestoreQueuesLittleAheadOfItsAnswers`.
