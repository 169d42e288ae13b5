# A group's lag miscounted retries and long tasks

**Fixed.** An independent test of daily use found that running plus waiting, on which the manual says to autoscale, was 0 with twenty retries due. So a group that had scaled to zero never came back. And a long task raised `group_waiting_seconds` on its second attempt, or after a rolling restart, which also reset `group_running_seconds`.

**Cause.** A stream that had failed counted as failing, and as nothing else, even after its pause. A parked event that was retried counted as nothing. Each writer timed a handler from when it had itself sent the event.

**Fix.** A stream waits once its next event is due, parked or not, and `group pending` lists both. A running attempt's time is left out of the wait. A member that is sent a stream which it has in hand says for how long, and a receipt carries that to the next gateway.

**Cost.** One note for each stream in hand at a change of writer.

**Tests.** `TestARetryThatIsDueWaitsForASlot`, `TestAParkedEventThatIsRetriedWaitsAndRuns`, `TestTheSecondAttemptAtALongTaskDoesNotWait` and `TestALongTasksTimeOutlivesItsWriterAndItsGateway`.
