# After `recover`, a put that was refused was served as the key's value

**Fixed.** It is refused until an operator confirms it, and is marked `unsure` until it is written again.

**How it showed.** An independent check of every promise had a writer that was cut off number a put, which its successor refused as a conflict. After `recover` from the old writer, `get` returned it.

**Cause.** Unsure records were applied to the values like any others.

**Fix.** [The state is in doubt after a fork.](../doubt-after-a-loss.md) The mark takes no room: such a value's revision is the end of a loss. To leave the write out would lose the acknowledged ones, which are far more common.

**Cost.** Once confirmed, `LoadCursor` and an unsure deletion of a value have no mark.

**Test.** `TestARefusedValueNeverPassesForASureOne`.
