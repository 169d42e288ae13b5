# A group skipped events that it had no room to park

**Fixed.** An independent test of groups filled a shard's state with values, failed 60 events, and restarted the nodes in turn. 19 to 24 never came again, with no lag, gap or resync.

**Cause.** Parking passes the event, saves, and undoes the first step if the save is refused. But the save had meanwhile seen an empty backlog, and struck the stream from those that have changed. The next record that fitted raised `Next` past the event, with no backlog for it. A tenant's full share refused alike, and a backup copied that progress.

**Fix.** A refused save strikes out only streams that are no longer in memory, which have nothing to save. It costs nothing.

**Elsewhere.** Values, timers, definitions and the registry reserve their room before they change anything, and a timer that can't fire stays in line. A fenced write looked suspect, since its fence is taken after its value is proposed. But fences have a room of their own, which is checked first.

**Test.** `TestAnEventThatAFullShardCouldNotParkOutlivesItsWriter`. `TestAGroupSkipsNothingWhileItsShardFillsAndEmpties` fills and empties a shard at random among restarts, and all eight of its seeds broke G1.
