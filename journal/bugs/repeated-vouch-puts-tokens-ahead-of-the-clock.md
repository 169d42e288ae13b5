# A second leap soon after the first put fencing tokens days ahead of the clock

**Found by** an independent test of the operator's tools.

**How it showed.** After repeated `vouch`es, offsets were ahead of the time of day, so a later restore or recovery gave lower tokens.

**Cause.** A leap took the clock for wrong if the end was at all beyond it. That is so after another leap in the same second, or by a clock that is a little ahead. A leap also went by the time of the `vouch`, however long ago that was.

**Fix.** An end up to 64 s beyond the clock skips at most a second's worth. A node that is vouched for gives the time now.

**Test.** `TestRepeatedLeapsStayWithTheClock` and `TestLaterLeapsFromAnEndNearTheClockLandHigher`.

**Cost.** None.
