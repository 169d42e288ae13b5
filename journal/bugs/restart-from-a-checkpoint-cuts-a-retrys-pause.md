# A restart from a checkpoint cut short the pause before a failed event's next try

**Fixed.** A replica dates the failures in a checkpoint by when it loads them.

**How it showed.** An independent test of groups restarted the nodes one at a time, and saw a retry after 3 s where 25.6 s was due, against promise 126. With `--park-after`, the event was parked that much sooner.

**Cause.** [The time of a failure](change-of-writer-cuts-a-retrys-pause.md) was noted only when its record was applied. One from a checkpoint had the time 0, so its pause seemed long over.

**Cost.** A writer that has just loaded a checkpoint may wait up to one pause too long, which is 30 s at most. Loading visits each saved backlog once more.

**Test.** `TestARestartFromACheckpointKeepsThePauseAfterAFailure`.
