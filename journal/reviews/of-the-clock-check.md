# An independent review of the check on an operator's clock, two stories, and the known issues

**The check.** Only the command [compared its clock with the nodes'](../bugs/second-rebuild-with-a-wrong-clock.md), so a Go program had no protection, and no test showed that the rule was used. It also read its clock after printing the losses, so a blocked terminal could cause a refusal.
`AcceptLoss` now takes a status itself, and sends the very time that it checked. `TestAcceptLossChecksItsClockAgainstTheNodes` fails without the refusal. A run without `--yes` no longer warns of the clock.

From reading the code, it blocks no recovery for good. There is no prompt to wait at, each round of a status takes at most 2 s, and an empty node tells its time like any other. One wrong clock among two or more that answer refuses nothing, and the median of the nodes' clocks always passes. Beside a silent node, the call needs 2 s more of its `--timeout`.
We did not move the check into the nodes. One survivor with a wrong clock would then block a rebuild, or approve one that was run on its own machine.

**`TestTwoNodesThatAreAboutAsSlowDoNotTakeTurns`.** The old staging was wrong, and the new one is as strict.

| staging | seeds | result |
| --- | --- | --- |
| old | 0 to 20 | 10 fail, with one or two epochs |
| old, with no ordering of homes by load | 0 to 20 | all pass |
| new | 41 to 80 | all pass |
| new, without the rule that it guards | 0 to 20 | all fail, with about 30 epochs |

**`TestANodeThatLosesPacketsIsRelieved`** fails for its stated reason alone on seeds 0 to 40. If all of the node's connections for replication stall at once, it passes on seeds 0 to 4, so it can pass.

**The known issues** were read against their entries. The line about a second rebuild said that all clocks must be wrong, where the command's and half of the nodes' are enough. The README's opening and the guarantees now point to the list. The guarantees had said that the bugs which lose a lease were named below, and two were not.
