# A clean leave repeated events, if a parked event of the stream was waiting for its retry

**Fixed.** A stream passes the events that a member has recapped before it turns to parked ones, and ends any pause for that.

**How it showed.** An independent test of the core found it in a rolling restart. The leave took 6 s, and the next member got three acknowledged events again. That broke promise 78.

**Cause.** The new writer put the retry first, and a member that is leaving takes no event. So its recap stayed in memory, and went with that writer.

**Cost.** A failing retry may come once without its pause.

**Test.** `TestALeaveBesideARetryRepeatsNothingAfterTwoFailovers`.
