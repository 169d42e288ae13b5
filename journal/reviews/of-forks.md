# An independent review of forks, after an accepted loss

It attacked [the fork in the map](../bugs/checkpoint-back-after-accept-loss.md) and [the unusable checkpoint](../bugs/unusable-checkpoint-outlasts-accept-loss.md).

**Found and fixed.** [A writer could fork without asking its peers again](../bugs/fork-past-a-silent-peer.md), which lost an instance that two nodes had. [A void checkpoint counted as a saved copy](../bugs/void-checkpoint-counted-as-saved.md).

**What held.**

- A random story has three losses in a row: of every checkpoint, of a record, or of most voters. About when a fork is proposed, it restarts nodes, ends the epoch or brings a checkpoint back. Then it puts an old disk back. It passed 120 runs before those fixes, so it finds neither bug. It fails if the fork voids nothing.
- With real processes, an old disk that was put back after `accept-loss` split no registry.
- Data directories of ad4b8b0 and b68258c, each with an accepted loss, gave the same registry under the new binary. They then went through another loss and an old disk.
- The three tests of the unusable checkpoint fail without their parts of the fix. Nothing tested the ending of subscriptions. The new test fails without it.

**What is left.**

- If two nodes have checkpoints that can't be decoded, or one follower does after an earlier loss, status names those and offers no `accept-loss`. Nothing is given up unasked. In the first case the shard went on once one of the files was gone, and docs/failures.md now says to move them.
- Retention goes on while a shard has no checkpoint, and until its new state is saved. Records that age out meanwhile become part of the loss, which status reports.
- A state that has skipped is dropped if its epoch ends before the map has the fork. That costs what a restart of the writer would. This was read, and not staged.
- A rebuilt map that lacks a fork was only reasoned about: the rebuild ends the epoch on a guess, and so leads to a later fork. Forks are not in the models.

**Changed tests.** `TestARebuildAfterRandomFaultsHidesNoLoss` and `TestARebuildKeepsWhatAForgottenCloseDroppedAndTellsItsReaders` keep every assertion that they had at ad4b8b0, on a read that asks for unsure records. They add what an ordinary read must get, and both fail if the mark begins one record early. They are strict enough.

[Wiped founders without a zone](../bugs/wiped-founders-without-a-zone.md) stay open. That entry has two more attempts, and why none can work.
