# The chaos judge blamed appends that were held up until the disks filled

**How it showed.** `make chaos` on a starved machine, seeds 843692684 and 843692726, which failed alike at 242724a3. In the first, all disks fill 1.05 s after a power cut of every node. In the second they fill about 1 s after two paused nodes thaw. Appends that those faults still held up were refused for want of room.

**Cause.** The judge was wrong. A node that has no room must refuse an append, however long ago that was sent, and nothing promises that a backlog drains within a second. The judge went only by when an append was due, and excused it from 1 s before the disks filled.

**Fix.** The report says when each second's appends failed. An earlier second is excused too if all its failures came while full disks may refuse, and before their timeout. The first version of this still excused a failure in the second or two before the disks filled, which a review found. A longer lead would have excused failures that came while there was room. The schedules, and the times at which a refusal is allowed, are unchanged.

**Test.** `TestAnAppendThatWasHeldUpIsExcusedOnlyIfItFailedWhileDisksWereFull` failed before.
