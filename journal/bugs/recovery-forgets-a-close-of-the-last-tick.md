# A recovery calls acknowledged events unsure, if their epoch began just before a power cut

**Closed, and not fixed.** [An independent review](../reviews/of-what-no-system-can-do.md) agreed: after two bad disks every event is kept, no reader skips one in silence, and "unsure" claims nothing false. [The guarantees](../../docs/guarantees.md#beyond-the-model) state it.

**The limit.** If every node loses power within about 10 ms of a change of epoch, and two voters lose their Raft logs, `recover` marks that epoch's acknowledged events as unsure. Read them with `--include-unsure`.

**Found by** a review of [the fix that saves a close's commit at the next tick](rebuild-forgot-the-last-close.md).

**Cause.** The surviving voter has the close in its log, but has yet to save that it is committed. So the recovered map lacks the epoch, and [its records are kept as unsure](rebuild-gives-up-intact-events.md).

**What was tried.** To save the commit before the close is applied, which can't close the gap: the new writer may hear of it before the voter that survives. To take the entry as committed because disks have records of the next epoch was weighed. Those prove that some close was committed, but not that it was this one, with this end.

**Test.** `TestARebuildKeepsAnEpochThatBeganAsThePowerFailed` wants every event kept, and an ordinary read to give it or to meet a loss.
