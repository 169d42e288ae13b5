# Events behind events with line breaks stopped a member's other streams

**Fixed.** A batch that is released untouched takes its stream back to the node, which then sends the first event alone.

**How it showed.** A test of a fix to `consume` put 400 KB behind each of twelve such events.

**Cause.** A stream that waited kept its share of the member's buffer, which only a failure freed.

**Cost.** A round trip and a read for each `Release(0)`, and up to 100 ms before that stream's second event.

**Test.** `TestAStreamThatIsGivenBackUntouchedFillsNoBuffer`.

**Found by** an independent test of the fixes to groups.
