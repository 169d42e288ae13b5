# The bench reported a loss when retention overtook its read-back

**How it showed.** `make chaos` on a starved machine found it, in 843692704 and several later seeds, and in seed 843692684 at both ac492701 and 242724a3. `tideline bench` failed with P1a or P1f, saying that its read-back went past entries. They were 30 to 44 s old, with a retention of 20 s, and nothing was lost.

**Cause.** If a shard's horizon rises during a read of several steps, the page lacks the records that have expired. It states the horizon at which it began, and `thinned_below`, as promised. The read-back ignored that field, and took the page for complete from its horizon.

A bench that logged the field had a page with a horizon of 321 that was thinned below 344, and reported that it went from 321 to 344. A reader that raced with retention on four restarting nodes got 23,641 pages at ac492701. Of those, 327 lacked acknowledged events above their horizon. Every such event was below `thinned_below`, and older than the retention. At 242724a3 that was 372 of 25,506.

**Fix.** The read-back records the field, for every page. The checker tests the age of what is missing below it, as it does below a horizon, and still compares the records that are there.

The first plan was to take the field for the horizon. But on a shared cluster another user's deletion thins a page too, and the bench's own recent records below it would then have been reported as dropped.

**Cost.** In a run that outlasts the retention, entries that have left the checker's window are not compared below `thinned_below`.

**Tests.** `TestAReadBackClaimsNothingThatItsPageSaysIsRemoved` and the checker's story "retention overtakes the read-back within a page" failed before. Three more stories want P1a for a real loss in a thinned page.
