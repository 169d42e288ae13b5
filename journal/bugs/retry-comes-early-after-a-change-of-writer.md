# A retry comes before its delay, around a change of writer

**Open.** Rank 150: Around a change of its shard's writer, a group's event can be retried before the delay that its handler asked for. Nothing is lost. Where a delay must hold, check the time in the handler, or use a timer.

**How it showed.** One of 20,000 new seeds broke promise 160. A member failed an event and asked for 300 ms. 20 ms later another member recapped a failure of the same event, without a delay, and the writer sent it again after the default pause of 200 ms.

**Cause.** Not found. The first member had had the event for 3.8 s, and reported its failure under a run of the epoch before. The writer seems never to have counted that.

**A wrong guess.** We thought that the recap had replaced a pause that was under way, and had it keep the longer delay. The seed failed just as before, so that change was dropped.

**Test.** `TestARetryAfterAChangeOfWriterKeepsItsDelay` plays the seed, and is expected to fail. Any change of timing plays it differently, so it should become a story.
