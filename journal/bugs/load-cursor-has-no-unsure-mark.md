# `LoadCursor` did not mark an unsure cursor

**Found by** a review of [doubts](../doubt-after-a-loss.md).

**How it showed.** After a confirmed recovery, `Get` marked a cursor whose save may have been refused, and `LoadCursor` did not.

**Cause.** The node sent the mark, and that answer had no place for it.

**Fix.** It has `unsure`, Go has `LoadCursorValue`, and `watch --name` says so. To refuse instead would stop consumers after the operator has seen those cursors listed, and confirmed them.

**Test.** `TestAnUnsureCursorIsLoadedWithItsMark`. The script passes unchanged.

**Cost.** None. Go's `LoadCursor` keeps its signature, and so has no mark.
