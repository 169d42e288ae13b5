# Of two nodes that are slow at once, one keeps its shards though the others have room

**Fixed.** Beyond the budget, a slow node is relieved if most nodes work well, and would be under 40% busy with the work of all that are idle. It stays so until one of them is 60% busy (`View.canDoWithout`).

**How it shows.** Two of seven lightly loaded nodes answer 55 ms late. One is relieved. The other goes on writing its shards, whose appends are slow. So it is with one slow node beside one that is down and not yet away. Promise 51 has shards leave any slow node if the others have room.

**Cause.** At most one node in ten is relieved, and one in a small cluster (`View.Budget`). That budget came after [a busy cluster had relieved one healthy node after another](../reacting.md), and collapsed.

The one that is not relieved may even be given a shard, since homes are ordered by load alone.

**What was tried.** Without the budget, the test below passes. But `HasRoom` reckons only with one more node's work, and several can be relieved in one step, so that would bring the risk of a collapse back.

**Test.** `TestTwoSlowNodesAreRelievedIfTheOthersHaveRoom`. `TestOnlyTheSlowestOfTwoSlowNodesIsRelieved` guards the budget, on a cluster that is 30% busy.
