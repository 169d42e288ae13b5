# A clone of running machines deletes the original's objects

**Open.** Rank 132: A clone of running machines, with their memory, may delete archived events that the original needs. Restart its nodes before they can reach the bucket.

**Found by** an independent review of the docs and the journal.

**How it shows.** The clone goes on in the same era, and purges a pack that both name. Until one of them uploads, it sees just what the original would after a pause. Packs that both have uploaded under one number could be told apart by their records, which has not been tried.

**Why it stays.** [No rule can tell the two cases apart](../other-histories-in-the-archive.md#what-no-rule-can-do).

**Test.** `TestACloneOfRunningMachinesDeletesNothingThatTheOriginalNeeds` is expected to fail.
