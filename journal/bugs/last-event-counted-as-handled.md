# A named watch skipped the event that its consumer died over, if no other followed, and all that waited in a socket

**Superseded** by [acknowledged batches](../acknowledged-batches.md).

**How it showed.** A consumer read the last event, outlived a stopped watch by half a second, and died at work. The next run began after that event. So it did if the watch ran on for a minute.
And where the output was one of a pair of sockets, as some runtimes give a child, all that had been written counted as handled.

**Cause.** The watch took the passing of time for an acknowledgement. And it knew only pipes.

**Fix.** Both waits are gone. An event is handled only when the reader has taken a later line (`cli/consumer.go`). With `--json` a line of progress does that, and a watch that is stopping offers one more.
A local socket is treated as a pipe.

**Tests.** `TestAStoppedWatchRepeatsItsLastEventUnlessItsConsumerCameBack` and `TestANamedWatchSkipsNothingThatWaitsInASocket`.

**Cost.** Without `--json`, each restart of a watch into a pipe repeats its last event, or says resync if retention has removed that. With it, a stop can take 3 s if the consumer is busy.
Into a socket, the watch waits for each event to be read, and can only poll for that.
