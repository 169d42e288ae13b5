# A named watch can skip events that its consumer had read, but not handled, when it crashed

**Open.**

In `tideline watch --name N | consumer`, a consumer that queues its input, or has another program before it, takes events before it has handled the earlier ones.
If it crashes, the next run begins after what it had read. Likewise one event is skipped if the consumer dies over it, with no other waiting, more than a minute after it read it or half a second after the watch was stopped.

What was mended is in [bug-cursor-ahead-of-its-consumer.md](bug-cursor-ahead-of-its-consumer.md).

**Why no fix is possible through a pipe.** The watch sees only when its reader reads, and when it closes. Take two consumers that read the same events at the same times, and end at the same time.
One has handled them all, and the other none. The watch must save the same cursor for both, so it either skips the second one's events or never moves on for the first.
Only an acknowledgement from the consumer tells them apart. A consumer has that today: with `--json`, it keeps the cursor of the last line that it has handled, and gives it to `--after`. The help says so.

Never counting the last event would close the smaller case. We did not take it: every clean restart would repeat an event, and a quiet stream's consumer that had missed nothing would be told to resync once retention had passed that event.

**Test.** `TestANamedWatchSkipsNothingThatItsConsumerHasReadAhead` is expected to fail.
