# A second recovery took the mark from a refused value

**Fixed.** A value is unsure if its revision is anywhere in the loss after unsure records.

**How it showed.** An independent test of recoveries recovered an idle shard twice. A put that had been refused was then served as sure.

**Cause.** The revision had to equal the end of the loss, which the next loss moved.

**Cost.** A sure value whose own record is lost later, with none left in between, is marked too.

**Test.** `TestARefusedValueKeepsItsMarkThroughASecondRecovery`.
