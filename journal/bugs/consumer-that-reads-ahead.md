# A named watch can skip events that its consumer had read, but not handled, when it crashed

**Fixed.** The consumer now [acknowledges each batch](../acknowledged-batches.md) by its exit status, and the form with a pipe exits 2.

In `tideline watch --name N | consumer`, a consumer that queues its input, or has another program before it, takes events before it has handled the earlier ones.
If it crashes, the next run begins after what it had read.

What was mended is in [bug-cursor-ahead-of-its-consumer.md](cursor-ahead-of-its-consumer.md) and [bug-last-event-counted-as-handled.md](last-event-counted-as-handled.md).

**Why no fix is possible through a pipe.** The watch sees only when its reader reads, and when it closes. Take two consumers that read the same events at the same times, and end at the same time.
One has handled them all, and the other none. The watch must save the same cursor for both, so it either skips the second one's events or never moves on for the first.
Only an acknowledgement from the consumer tells them apart.

Holding the cursor back by any fixed time or number of events only moves the limit, since a queue can be longer.

**Test.** `TestANamedWatchSkipsNothingThatItsConsumerHasReadAhead` has the same crash, in the new form.
