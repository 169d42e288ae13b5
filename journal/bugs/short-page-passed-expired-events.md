# A read that stopped early passed over expired events

**Fixed.** A forward read of one stream that has found nothing, and stops below the floor, gives no page. It is told to retry if a peer was out of reach, and otherwise that its cursor is trimmed.

**How it showed.** In seed 7044713 at 47ba97bb, a read from offset 232 was answered with no events up to 422. The stream had had one at 240, which had expired.

**Cause.** A read may begin below the floor, so that a quiet stream's old cursor still works. But only a stream's last expired event leaves a stub. The node lacked the records from 422 on, reached no peer, and gave what it had as a short page. The next page would have met the stub, so the reader would have heard of the gap late, with a cursor that was already inside it.

**Cost.** A quiet stream's expired cursor is now told that it is trimmed if the search takes over 2 s or meets a loss, even if it has missed nothing. Telling it to retry could go on for ever.

**Tests.** `TestAnInterruptedReadDoesNotPassOverExpiredEvents`. The seed passes at 47ba97bb with this change alone. No test stages the search that runs out of time.
