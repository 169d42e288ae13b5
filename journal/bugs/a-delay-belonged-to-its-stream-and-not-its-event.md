# A retry's delay belonged to its stream, and not to its event

**Fixed.** Three independent tests, of groups, of daily use and of other systems' faults, found four faces of it:

- A retried parked event asked for 10 minutes and came again after 4 s, if its member had lately handled a later event. The member's recap ended the pause.
- An event asked for an hour and was discarded, or aged out. Its stream's later events waited out the hour.
- An event that was retried just after its parking reported its old error and its old delay. Its stream stood still, or it came too soon.
- By reading: a read that failed cut any delay to 100 ms, and discarding one parked event reset the count of another.

**Cause.** The writer had one pause for each stream, which five places set and cleared. The member had one failure for each stream, and kept an ordinary event's in place of a parked one's.

**Fix.** Both keep one failure for the first event of the backlog, and one for the first parked event that is retried. The writer stores no pause: it asks whether the event that is next in line is due (`dispatch/failures.go`). So a parked event that is retried no longer waits for another event's delay.
Nothing tells a writer that a deleted event has been purged. So an event in a long pause is read again every 30 s, once a trim or a floor has passed it.

**Cost.** That read, which is no more than an event without a delay costs.

**Tests.** Those in `lab/sim/stories/group_failures_test.go`, such as `TestTheDelayOfAnEventThatIsGoneHoldsUpNoOther`.
