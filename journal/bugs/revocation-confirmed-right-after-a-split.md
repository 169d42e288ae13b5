# `token revoke` succeeded right after a split, before a writer that had missed it noticed

**How it showed.** [An earlier fix](revoked-token-at-nodes-that-are-cut-off.md) left this gap, which a story showed. It was then staged on seven real nodes with TLS and tokens, each in a network namespace of its own.

| the split | before | after |
| --- | --- | --- |
| Two voters from the rest, with `--suspicion 5s`. The operator reaches those two, and a restarted node on the writer's side. | It succeeded in two runs of three. After one of those the writer stored the token's append. | It failed as it should, in five runs of five. |
| A writer and its follower from the rest, while a token revokes itself through one node and the epoch store's leader is paused. | It succeeded, and the writer stored the token's append. | The outcome is unknown. |

The second was run once before, and twice after. With a suspicion of 1 s, the first didn't show in four runs.

**Cause.** The client counted a writer that answered a ping and didn't say that it was cut off. A node takes time to notice that. A token that revoked itself pinged beforehand, which says nothing of a split that comes next.

**Fix.** The ping names the token, and the writer counts only if it says that it knows of the revocation (`awaitWriters` in `client/tokens.go`). One that has yet to hear of the token doesn't say so. A rebuild needs no special case, since serials are not used again. The field `no_store` is gone.
A token that revokes itself can get no such word, so it gives an unknown outcome unless all nodes but one have denied it. For that, one node's denial no longer ends the session's requests about tokens to the others.

**A round less.** Each round waits two seconds for nodes that are silent or out of reach. The one that first carried the revocation could only show the token still there, so it now waits 100 ms. Through one of five real nodes the command took 6.7 to 7.0 s instead of 8.6 or 8.7 s, with or without a member down.

**Tests.** These fail without their parts of the fix: `TestARevocationWaitsForAWriterThatHasNotNoticedASplit`, `TestAWriterThatMissesARevocationSaysSoRightAfterTheSplit`, `TestAWriterCallsNoTokenRevokedThatItHasNotHeardOf`, `TestOneNodesDenialIsNotTakenForAnothersAnswerAboutTokens` and `TestAFailoverCostsARevocationThroughOneNodeNoFurtherRound`, which now allows 7 s instead of 10.
`TestATokenRevokesItselfThroughAllNodesOrOne` wanted success through one node, which is this bug. It now wants an unknown outcome there, and the token denied.
The tests that read `no_store` now read the new field. Two moved a shard after six seconds, to fall between the pings and the last round. They now move it at the first ping.

**Cost.** A token that revokes itself through one node, or while two members are down, is revoked but gets an error. Two fields are new in the session protocol, whose version is the same. A node that lacks them never confirms, so the command fails where it needs that node's word. A client that lacks them goes by `cut_off` alone.
An admin of any prefix can learn whether a serial is revoked.
