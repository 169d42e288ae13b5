# An unsure deletion of a value was obeyed, and had no mark

**Found by** a review of [doubts](../doubt-after-a-loss.md).

**How it showed.** A deposed writer numbered a deletion, and was the only survivor. After the recovery the key was absent, and `confirm-recovery` did not list it.

**Cause.** Only a value that exists can carry the mark.

**Fix.** The deletion is left out, as a stream's is. The value is marked and listed.

**Test.** `TestARefusedDeletionNeverPassesForASureOne`.

**Cost.** A deletion that was acknowledged but is unsure must be repeated.
