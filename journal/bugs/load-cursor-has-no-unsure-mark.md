# `LoadCursor` did not mark an unsure cursor

**Found by** a review of [doubts](../doubt-after-a-loss.md).

**How it showed.** After a confirmed recovery, `Get` marked a cursor whose save may have been refused, and `LoadCursor` did not.

**Cause.** The node sent the mark, and that answer had no place for it.

**Fix.** It has `unsure`, Go has `LoadCursorValue`, and `watch --name` says so. To refuse instead would stop consumers after the operator has seen those cursors listed, and confirmed them. Go's `LoadCursor` has no place for a mark but the cursor, so that asks for a resync, as a restored one can. A review then found that Go's `SavedCursors` had no mark either. It now reads `Values`, and gives what `LoadCursor` does. Every other interface lists cursors as values, which have the mark.

**Test.** `TestAnUnsureCursorIsLoadedWithItsMark` and `TestAnUnsureCursorSaysResyncFirst`. The script passes unchanged.

**Cost.** A Go consumer whose cursor is unsure gets a resync at each start, until it has saved again.
