# A node that thawed served a revoked token older data

**How it showed.** The outside check revoked a token while a node was frozen. Just after the thaw, that node answered the token's read. The list of promises excepts only a node that is cut off.

**Cause.** Each node checks tokens against its own copy of the map, and the read came before the news.

**Fix.** A node's tokens are good for a second after its last tick, and each request compares that with the clock, since it may be read before any timer runs. After a longer pause the node asks the members for a newer map (`epochstore/thaw.go`). It takes tokens again once most voters, and all that are in reach, have answered that very question.
Until then the guard lets no token in, by session, gRPC or HTTP. Requests of open sessions are told to try again, and their watches get no older records and no marks. DNS takes no token, and is not affected. Nor is a node's certificate, or a cluster without tokens.

If the voters don't answer for 1.5 s, the node is cut off from them, and goes by its own map and by what the others have said, [as any such node does](revoked-token-at-nodes-that-are-cut-off.md). Waiting for ever would stop shards that work without the epoch store, and end their leases.

**A bug of the fix.** It relied on the 3 s of grace after a pause to outlast the wait. But a lease gets one grace between two renewals, and each pause begins another wait. An independent review paused a writer for a second again and again while two voters were down, and a holder that kept renewing lost its lease.
The wait now counts as part of the pause, so no lease runs down in it (`TestALeaseOutlivesTheWaitsOfAWriterThatIsPausedAgainAndAgain`). The dead are listed for that much longer, with a warning.
A later review found the same loss at a gateway, whose guard turns a gRPC or HTTP holder away during each wait. The writer heard the gateway, so the lease ran down.
A node that waits now says so, in a new field that an older node ignores. The leases that fell silent with it, [and no others](thaw-held-unrelated-leases.md), stay held until 300 ms after the wait (`TestALeaseOutlivesTheWaitsOfAGatewayThatIsPausedAgainAndAgain`).

**Tests.** `TestARevokedTokenReadsNothingAtANodeThatThaws`, `TestReplicasThatThawTogetherDoNotVouchForEachOthersTokens`, `TestAWatchOfARevokedTokenGetsNothingMoreFromANodeThatThaws`, `TestAnswersFromBeforeAPauseDoNotVouchForAToken` and, on real processes, `TestANodeThatThawsTakesNoRevokedToken` fail without the fix.
`TestANodeThatThawsTakesGoodTokensAgain` and `TestALeaseOutlivesTheWaitOfAWriterThatThawsWithoutVoters` bound its cost.

**Cost.** After a pause of a second or more, a node refuses good tokens too: for a round trip and a tick or two, or for 1.5 s if it has no way to the voters. Each request with a token reads the clock once more. Two messages between nodes have a new field. An older node ignores it, so a thaw beside older voters takes the whole wait.
