# Status passed during a planned move of an epoch that had lost a replica

**How it showed.** A developer's run of the simulator found it, in seed 543087505993 of a commit on the way. A stand-in was gone for good, and was removed while its shard's writer handed over. Status listed no problem, so the next disk was wiped, and the shard then waited for `accept-loss`. Promise 58 says that a clean status allows that.

**Cause.** A shard that is in a planned move counts as no problem for a moment, whatever its open epoch has left.

**Fix.** It counts as moving only if that epoch has three replicas that are members.

**Test.** `TestAMoveHidesNoEpochThatHasLostAReplica`. On that commit, the seed passes with this change. It was not staged on real processes.

**Cost.** Status lists such a shard as down or short for the moment of its move.
