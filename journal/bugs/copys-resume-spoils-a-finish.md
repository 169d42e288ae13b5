# A drill's `archive resume` spoiled the original's finish in silence

**Found by** an independent test of the operator's tools.

**How it showed.** A copy of a finished cluster's disks resumed its writes, and was destroyed. The original then said that its archive was finished, and every restored shard ended in a loss.

**Cause.** The object that voids a finish names only its id, which a copy shares. The original never looked for one.

**Fix.** A node looks whenever it uploads a final marker: after each start, and with each collection. If the finish is void, that marker doesn't count, and the map begins another finish, without taking a write between them. Below cluster version 5, status says to resume and finish again.

**Not chosen.** Naming the era in that object would fail for a copy that resumes before it has an era of its own.

**Cost.** One listing with each final snapshot. An original that is running learns of it within 20 minutes, and one that never runs again can't.

**Test.** `TestAFinishBeginsAgainOnceACopyHasVoidedIt`. The model in `lab/model/finish` has the new step.
