# `token revoke` succeeded though two absent replicas could go on serving the token

**How it showed.** An independent review checked the argument that [nothing can be done about such a pair](revoked-token-at-nodes-that-are-cut-off.md). They can't be stopped, but the command need not say that they have been. With a shard's writer and a follower gone, it did after two seconds.

**Cause.** The client gave every absent node two seconds, which is enough only for one that is alone.

**Fix.** If a shard's writer and one of its followers don't answer, the client waits until that shard's writer answers a ping, directly or through another node, and then asks all nodes again. At its deadline the outcome is unknown, and the error names the replicas.

**Tests.** `TestARevocationIsNotConfirmedWhileAWriterAndItsFollowerAreAbsent`. `TestAClientThatReachesOneNodeRevokesAToken` bounds the cost.

**Cost.** The command fails while such a pair is down, though the token is revoked at every other node, and a repeat then finds no such token. A client that reaches only one node takes one more round, 8 s in all.

**A token that revokes itself** is denied before it can ask, so its revocation was still confirmed. It now pings those writers first, for at most two seconds, revokes itself in any case, and gives an unknown outcome if one didn't answer.
The first test has that case too, which failed before. `TestATokenRevokesItselfThroughAllNodesOrOne` bounds the cost.

**A forwarder that was cut off too.** On five real nodes, the pair was cut off with a third node, which had restarted and so gave no list. The operator reached that one, and it forwarded the pings. The command succeeded, and the pair stored the token's appends.
A writer's answer now counts only if it doesn't say `cut_off` (`TestARevocationWaitsForAWriterThatSaysThatItIsCutOff`, which failed before), and that case fails as it should. It rests on the writer missing most nodes or some shard, which on the larger side of a cluster with very few shards it may not.
So a client that reaches neither a writer nor its follower by itself also fails while any shard is down. One that reaches a single node took 8.6 s in three runs, and in a fourth ran out of the default 10 s, with the token revoked.

**A failover cost another round.** In that fourth run the nodes' logs show a false alarm during the last round, which moved a shard away from the one node in reach. The client pinged the new writer, and began a fifth round of two seconds.
The client now pings such a writer, and asks no more if it answers at once. `TestAFailoverCostsARevocationThroughOneNodeNoFurtherRound` failed before, with the same error, and the real case passed afterwards in its one run. It still took 8.6 s.

At first it asked no more however long the ping took. But a client may hear late of a move that came before the revocation, and the command then succeeded just as that writer came back, perhaps with an old map. `TestARevocationGivesTimeToANewWriterThatHasJustComeBack` failed before. A failover whose ping takes over 100 ms costs the round again.

**Since then** a writer must [say that it knows of the revocation](revocation-confirmed-right-after-a-split.md). That has replaced both the look at `cut_off` and the first pings of a token that revokes itself, and one round is gone.
