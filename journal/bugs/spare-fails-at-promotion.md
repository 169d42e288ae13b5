# A spare that failed as it was given a dead voter's vote stopped the epoch store

**Cause.** For 100 ms there were four voters. The dead one and the spare were two of them, so the other two were no majority.

**First try.** We took a silent voter's vote first, and promoted the spare afterwards. The model found two ways in which a voter that was only cut off could then fork the map, and we closed both. Then a random seed hung: with two voters, the loss of one disk is the loss of the store. That was worse than the bug, and we undid it.

**Fix.** The spare is still added first. The demotion follows within a tick, with or without a majority, and is committed once it is on the two voters that were there before and stay (`epochstore/fourth.go`). Every quorum that could elect a leader has one of them. A restarted node's fence, which would depose the leader, waits up to 500 ms for the move to end.
The model has the new way to commit. Its searches with two changes are safe, and `flaw/newcomer-stays` shows that the spare can't count as one of the two.

**Tests.** `TestTheVotersOutliveAFaultAtEveryStepOfAChange` has a voter die, stall or be drained, and the spare die, freeze, stall, slow down or restart at each of four steps. `TestTheVotersOutliveAnyNodeAtEveryStepOfADrain` kills each node in turn, and `TestTheStoreOutlivesALostDiskAtEveryStepOfAChange` fails with the first try.

**After an independent review.** The leader began the demotion only if its map was the very one that its log had made. If a slow sync let a peer's copy of the same map come first, four voters stayed until some other entry was committed, and the death of the spare stopped the store as before. It now compares versions (`TestALeaderThatHearsOfAPromotionFromAPeerEndsTheMove`).
A node that asked to join between the promotion and the demotion stopped it too, since Raft takes one change at a time. A leader of four voters now takes no other change of members (`TestAJoinDoesNotHoldUpTheEndOfAMove`).
Mutant 8n guards the rule, and `two-moves` and `move-and-two-elections` check it with five nodes.

**Cost.** The map has a new field. A restart during a move can take 500 ms longer.
