# A voter could be removed unbeknown to another, and its address and one old disk then forked the map

**How it showed.** Voter A was down. Voter B was drained and removed, and a new machine got its address. After a power cut, A and a third voter on an old disk took that machine for a wiped B, and went on by themselves. An acknowledged append vanished.

**Cause.** An empty disk excuses one voter from the restart check. That is sound only if B's disk is the one bad disk, or if no member can still take B for a voter. The commands saw to neither.

**Fix.** The map remembers who has voted, and until which version. A drain doesn't end, and the node that is asked refuses a removal, until every other member that has ever voted says that its *disk* has that version (`epochstore/removal.go`). That holds with or without a drain. `--force` overrules it for a disk that is really lost, which then counts as the one bad disk.

**The decision.** The other way was to let an empty disk excuse nobody, so that a power cut with one wiped disk would wait for an operator. The restart model now has removals, addresses that are used again, and the commands' condition, and a removed node is no bad disk in it. `retired-third-voter`, `retired-fourth-voter` and `replaced-and-retired` are safe. Without the condition, `flaw/retired-unheard` loses a commit in 17 steps. So we kept the excuse, and the guarantees have lost their assumption about drained nodes.

**Tests.** `TestAVoterIsNotRemovedUnbeknownToAnother`, `TestADrainWaitsUntilEveryVoterHasItOnItsDisk` and `TestNodesWhoseDisksAreLostCanBeRemovedByForce`.
`TestAKeeperForgetsAFarewellWhenTheVotersChange` removes a former voter while another is cut off, and now does that by force.

**Cost.** A voter can't be retired while another that has voted is absent. Of two that are dead, the first needs `--force`. The map, a node's standing, the admin request and status have new fields.
