# A recovery undid a group's acknowledged reset

**Found by** an independent test of [the fix for unsure deletions of groups](unsure-deletion-of-a-group-or-fence-is-obeyed.md), before that was released.

**How it showed.** After `group reset --from oldest`, the cluster was recovered from a survivor that had restarted. The group never got the events that the reset had made due.

**Cause.** That fix left out every unsure reset. But all that a restarted survivor has since its checkpoint is unsure, acknowledged or not.

**Fix.** An unsure reset, or a new start on the same streams, takes effect with the earlier of the two starts in each shard. To keep the old generation would not do: a reset can lie after the old start and still before the group's progress, which the definition's shard doesn't know.

**Cost.** After a reset that never took effect, the group repeats its retained events from its old start. A new start on other streams is still left out, and its members are refused.

**Test.** `TestAnUnsureResetBeginsAGroupAtTheEarlierOfItsStarts`.
