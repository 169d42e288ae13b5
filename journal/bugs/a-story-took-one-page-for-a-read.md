# A story took one page for a whole backward read

**Fixed.** The test was wrong, and the product is unchanged.

**How it showed.** After a round of merges, `TestABackwardReadDoesNotTakeAStreamOfUnsureEventsForANewOne` failed on 45 of 51 seeds. At 093b2f7d it failed on none.

**Cause.** A leap's floor now counts parts of a second, so after this story's `recover` it mostly lands beyond the loss, and the new epoch has a record before the story reads.
A page that has passed any record ends before a loss, and the next page reports it. The story wanted `LOST` from the first page, which was empty but not the last: its `next` was far above its horizon.
At 093b2f7d, one append to another stream makes the story fail in the same way. The wait for survivors and the forgetting of epochs, which were suspected first, have no part in it.

**Fix.** The story turns the pages, as `ReadLast` does. No page may pass a loss in silence, and the read must end in `LOST`, with and without another stream's event. A stream that is really new must read without an error.

**Cost.** None.

**Test.** That story passes on 101 seeds, and fails if the search before a loss leaves the unsure records out.
