# A new writer undercounted an event's failures

**Fixed.** Seed 2139 broke G6 once other fixes had changed its timing. An event had failed twice, and its writer had saved only the first when it was replaced. The third failure, which was in hand, then counted as the second.

**Cause.** A member's report of a failure didn't say how many had come before, as its recap does. The next member saw too low an attempt. The same member reported the failure again, and so waited out its delay twice.

**Fix.** The report has that count, which a node of 0.5.0 ignores. It costs nothing.

**Test.** `TestAFailureThatANewWriterLacksIsCountedWithTheNext`.
