# `node remove` dropped running nodes that held the last copies

**How it showed.** Three removals in a row, of healthy nodes, each succeeded. Every copy of a shard was gone, and the three intact disks were no longer taken back.

**Cause.** Neither the command nor the node checked anything but the number of voters.

**Fix.** The node that is asked refuses while it, or any member in reach, hears the one to be removed. The command also refuses one that answers it. The node then asks the members which shards they have whole. It refuses if some shard has no other such home, or if this would be the second replica of an open epoch to go. `--force` overrules that, but never removes a node that is heard.

**Tests.** `TestANodeThatSomeMemberHearsIsNotRemoved`, `TestTheLastHomeIsNotRemovedBeforeItsHistoryIsCopied`, `TestTheSecondReplicaOfAnOpenEpochIsNotRemoved` and `TestANodeThatRunsIsNotRemoved`.
The simulator's operator sometimes removes a node that lives on. It now freezes that node until the removal is through, and then lets it run.

**After an independent review.** Two removals through different nodes could each pass the check before the other was applied, and together take both copies of an acknowledged write. A removal now says how many members had left when it was judged, and does nothing if another has since. The client then asks again, and is judged afresh (`TestTwoRemovalsAtOnceDoNotTakeTwoReplicasOfAnOpenEpoch`). The command has a new field.

**Cost.** A removal takes a round of questions, and a refusal 3 s, for which the client tries again. The check can't tell which absent node has a shard that no home has whole, so it then refuses any. A node that has lost power may be heard of for 5 s more by members that share no shard with it.
