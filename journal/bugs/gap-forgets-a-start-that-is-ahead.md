# A gap's cursor forgot a start that was still ahead

**How it showed.** An independent test of the fixes found it. A read since an hour ahead was overtaken by a trim, went on from the error, and got an event of now.

**Cause.** Only a page's cursor carried the time.

**Fix.** The gap's carries it too.

**Test.** `TestAGapKeepsAStartThatIsStillAhead`.
