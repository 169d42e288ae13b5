# A failover repeated a retried event

**Fixed.** A member remembers the parked events that it has handled too. [Recaps](../group-recaps.md) has the design.

**How it showed.** An independent test of groups found it. A retried event that was in hand during a rolling restart was handled twice.

**Cause.** The member remembered only events that came in order.

**Cost.** None beyond that of recaps.

**Test.** `TestAFailoverDoesNotRepeatARetriedEvent`.
