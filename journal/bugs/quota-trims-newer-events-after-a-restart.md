# After a writer's restart, a quota trimmed other writers' newer events first

**Found by** an independent test of storage, by reading.

**How it showed.** In a story, a namespace kept 120 events that were over three minutes old, and lost 30 of those that were 20 s old.

**Cause.** A writer knows its events' ages from memory, and from the map's marks, which may be an hour apart. So after a restart, all since the last mark seemed as new as the process.

**Fix.** Where its memory doesn't reach, it goes by the events' own times, which a tally notes with each sample (`quota/ladder.go`). A wrong clock can change only that order, and never how many bytes stay.

**Cost.** None to speak of: an event's time is read only when a sample is taken.

**Test.** `TestAQuotaTrimsTheOldestEventsThoughTheirWriterHasRestarted`.
