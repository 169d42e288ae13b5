# A group whose handlers failed used up a nearly full disk's reserve

**Fixed.** An independent test of the clients filled the disks, so that the handlers' own appends were refused and their events retried. In 150 s the reserve of 20 MiB was gone, and no shard could commit.

**Cause.** Each failure was saved as progress, which no allowance covers. Acknowledgements end when the events do, and no events come to a full disk. Retries never end.

**Fix.** While a replica's disk is nearly full, the writer saves only an event's first failure, and lends no streams. It keeps the later counts and delays in memory, and saves them once there is room. Acknowledgements and parking go on. A member remembers a failure until its delay is over, and reports it again to a writer that lacks it.

**Not taken.** To charge the allowance for full disks would have failures crowd out the registry. To stop the retries would keep every count, but a handler may be what frees the room.

**Cost.** A change of writer on a full disk can forget those later failures. It forgets a delay only if its member has ended too.

**Tests.** `TestRetriesWriteNothingToDisksThatAreNearlyFull` and `TestADelayThatAFullDiskHasNotSavedOutlivesItsWriter`.
