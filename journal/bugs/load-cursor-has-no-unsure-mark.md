# `LoadCursor` does not mark an unsure cursor

**Open.** Rank 163: After a confirmed recovery, `LoadCursor` gives a cursor whose save may have been refused, with no mark. `confirm-recovery` lists it, and `Get` marks it.

**How it shows.** A review of [doubts](../doubt-after-a-loss.md) found it. The node sends the mark, and the answer of `LoadCursor` has no place for it.

**What could be done.** Add a field, or refuse until the cursor is saved again. Neither has been tried.

**Test.** `test/open/testdata/record/load-cursor-has-no-unsure-mark.py` is expected to fail.
