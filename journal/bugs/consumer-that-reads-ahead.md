# A named watch can skip events that its consumer had read, but not handled, when it crashed

**Open.** Rank 116: With `tideline watch --name N | consumer`, a consumer that crashes skips the events that it had read but not handled. Have it keep its own cursor.

In `tideline watch --name N | consumer`, a consumer that queues its input, or has another program before it, takes events before it has handled the earlier ones.
If it crashes, the next run begins after what it had read.

What was mended is in [bug-cursor-ahead-of-its-consumer.md](cursor-ahead-of-its-consumer.md) and [bug-last-event-counted-as-handled.md](last-event-counted-as-handled.md).

**Why no fix is possible through a pipe.** The watch sees only when its reader reads, and when it closes. Take two consumers that read the same events at the same times, and end at the same time.
One has handled them all, and the other none. The watch must save the same cursor for both, so it either skips the second one's events or never moves on for the first.
Only an acknowledgement from the consumer tells them apart. A consumer has that today: with `--json`, it keeps the cursor of the last line that it has handled, and gives it to `--after`. The help says so.

Holding the cursor back by any fixed time or number of events only moves the limit, since a queue can be longer. The two consumers are in the tests: the case "last" of `TestANamedWatchSkipsNothingWhenItsConsumerDies` reads 100 events and must resume at the last, and the one below reads the same and must resume at the first.

**Test.** `TestANamedWatchSkipsNothingThatItsConsumerHasReadAhead` is expected to fail.
