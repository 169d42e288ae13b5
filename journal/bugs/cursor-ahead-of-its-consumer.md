# A named watch saved its cursor beyond what its consumer had handled

**Superseded** by [acknowledged batches](../acknowledged-batches.md).

**How it showed.** In `tideline watch --name N | consumer`, the consumer crashed on the first of 100 events. The next run began after the last.

**Cause.** An event counted as handled once it was written to the pipe. What was in the pipe, or in the consumer's buffer, died with it.

**Fix.** A named watch writes an event only into an empty pipe, so no buffer can hold a second (`cli/consumer.go`). An event is handled when the reader has taken the next.
The last one counted as handled if the reader was still there a minute later, or half a second after the watch was told to stop, [which was wrong too](last-event-counted-as-handled.md).
A watch with a new name also went on when it could not save where it began, so that its next run would start later. It now fails.
An independent review found that a stopped watch still counted an event as handled while the next waited unread in the pipe. It no longer does.

**Tests.** `TestANamedWatchSkipsNothingWhenItsConsumerDies`, `TestAStoppedWatchRepeatsTheEventThatItsConsumerIsBusyWith` and `TestANamedWatchDoesNotBeginUnlessItCanSaveItsStart`.

**Cost.** Into a pipe, a named watch printed 33,000 events a second on a busy machine, against 430,000 without a name.
A pipe can't show everything: not a consumer that reads ahead of its work, and nothing outside Linux. That was [fixed later](consumer-that-reads-ahead.md).
