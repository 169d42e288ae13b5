# A start at a duration ago missed later appends, if the caller's clock was ahead

**Fixed.** Such a start is only a place, as `now` is. Its cursors and groups keep no time.

**How it showed.** A review of the round's fixes suspected it. With the command's clock an hour ahead, `watch --since 2s` and `consume --from 2s` gave none of the events that were appended afterwards, and said nothing. So did the Go client's `ParseTime` and `ParseStart`. The packages read no time of day, but a node that was ahead of the writer did the same for them.

**Cause.** Since [a start gives no earlier event](watch-since-delivers-earlier-events.md), its time went with the reader, and left out events that the writer had stamped before it. But whatever is appended after the call is within any duration.

**Cost.** An append that was under way for longer than the duration is delivered too. A clock that is ahead still shortens the past that is read.

**Test.** `TestAStartAtADurationMissesNoLaterAppendThoughItsClockIsAhead`.
