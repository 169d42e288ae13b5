# A retry seemed to come before its delay, around a change of writer

**Fixed** in the simulator's checker. The product was right.

**How it showed.** One of 20,000 new seeds, 7303617, broke G6. A member failed an event and asked for 300 ms, and the writer sent it again after the default pause of 200 ms.

**Cause.** An independent review of the design traced it. That member was frozen from 2.0 s to 5.72 s, and its lease ended at 4.77 s. A second member took the event, and failed it at 5.14 s with no delay, which was committed. The first then thawed and asked for its delay, and the checker credited that with the second's commit. Promise 160 lets a failure go uncounted if its member has ended.

**A wrong guess.** We thought that a recap had replaced a pause that was under way, and had it keep the longer delay. The seed failed just as before, so that change was dropped.

**Fix.** The checker ignores a failure from a member whose stream another has taken since.

**Test.** `TestARetryAfterAChangeOfWriterKeepsItsDelay` plays the seed. The mutant G6 is still caught.
