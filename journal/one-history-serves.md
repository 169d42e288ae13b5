# Of two histories that have heard of each other, the later one serves

**Problem.** Given-up voters that heard of a recovery late, and the old machines of a moved cluster, served beside the new history for good. Real nodes showed [the one](bugs/given-up-voters-serve-on.md) and [the other](bugs/moved-cluster-and-original-both-serve.md).

**Decision.** Histories are in one order, which never changes: a descendant supersedes its ancestors, and of two siblings the one that an operator began later does. A superseded node passes the news to its members, leaves a file in its directory, and exits.

| option | what came of it |
| --- | --- |
| A side that works serves on, unless it has only just resumed. | This was the rule. It took three guesses and a model of its own, and failed whenever the news took over 2 s. `histories/flaw/a-working-parent-stays` in the model. |
| The new history stops. | Reasoned only. No drill could hurt the original, but two old machines that boot would replace the real cluster by a stale one. |
| Both stop. | No history is left: `histories/flaw/siblings-both-stop`. |
| The node exits, and writes nothing. | A supervisor starts it again, and it serves until it hears again: `histories/flaw/a-restart-forgets`. |
| The node stays up, and answers only for its status. | Reasoned only. Every path that answers, DNS and watches included, would need a guard, and a restart would still forget. |
| A given-up disk whose map is no newer than the fork joins by itself. | This was the rule too. But a side can acknowledge writes with no change of its map, and joining makes those void. |
| A copy gives way to an original that has run since before the move. | Reasoned only. It compares clocks, and after one restart some of the original's nodes would stop while others stopped the copy. |

**Drills.** No disk or message tells a drill from a move. So a drill must have no way to the original, and certificates from another authority ensure that on any network.

**Cost.** A mistaken `recover`, or a drill that reaches its original, stops the sound side until an operator deletes the files.
