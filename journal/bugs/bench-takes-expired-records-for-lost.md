# The bench reports a loss when retention overtakes its read-back

**Open.** Rank 376: With a retention shorter than its run, `tideline bench` can fail with P1a or P1f, saying that its read-back went past some entries. If those are older than the retention, they had just expired, and nothing is lost.

**Found by** `make chaos` on a starved machine, in 843692704 and several later seeds, and in seed 843692684 at both ac492701 and 242724a3. The entries were 30 to 44 s old, with a retention of 20 s.

**Cause.** If a shard's horizon rises during a read of several steps, the page lacks the records that have expired. It states the horizon at which it began, and `thinned_below`, as promised. The read-back ignores that field, and takes the page for complete from its horizon.

A bench that logged the field had a page with a horizon of 321 that was thinned below 344, and reported that it went from 321 to 344. A reader that raced with retention on four restarting nodes got 23,641 pages at ac492701. Of those, 327 lacked acknowledged events above their horizon. Every such event was below `thinned_below`, and older than the retention. At 242724a3 that was 372 of 25,506.

**What was tried.** No fix: the bench is part of the program, which was frozen. The read-back should start at `thinned_below`, and record it as the horizon too, so that the checker still tests the age of what is gone.

**Test.** `TestAReadBackClaimsNothingThatItsPageSaysIsRemoved` is expected to fail.
