# A restore into other shards reset a group's count of gaps

**Found by** an independent test of the fixes, as a lead.

**How it showed.** In a unit test, a group that had counted five had none.

**Cause.** Its progress is made anew, and the count was left out.

**Fix.** The new shards share out the old ones' counts.

**Test.** `TestOtherShardsKeepAGroupsCountOfGaps`.

**Cost.** None.
