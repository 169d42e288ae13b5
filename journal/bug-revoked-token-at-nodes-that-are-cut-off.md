# Nodes that are cut off during a revocation still serve that token

**Open.** Two replicas that are cut off together serve their shard to a revoked token, and store its writes, though the revocation [is then not confirmed](bug-revocation-confirmed-too-soon.md). A node that is cut off alone still gives it status, metrics, routes and progress marks, but no records.

**How it showed.** The outside check revoked a token while a node was frozen, and thawed that node with the others out of reach. After 1.5 s it answered the token's reads that allowed staleness. So did a node that was cut off without a pause.

**Cause.** Each node checks tokens against its own copy of the map, and a read that allows staleness needed no other node.

**Fixed for a node that is alone.** A node shows a token a shard's records only if it reaches the epoch store, or another replica has confirmed the shard within a second, which tells it of any revocation (`mayShow` in `node/revocations.go`). A revocation waits two seconds for a node that doesn't answer.
Otherwise a read waits for a confirmation, as one that allows no staleness does, and a watch that is behind gets no more pages. Renewals needed a confirmation already, so this costs no lease.

**What can't be fixed.** Nodes that are cut off see the same disks and messages whether or not a token is revoked on the other side. So they serve the revoked token, or refuse every good one too. Promise 44 has a shard serve while two of its replicas can talk, and promise 59 has status work with no quorum.
Or the revocation could wait for every node, as it now does for such a pair. That would keep the letter of promise 73, but no revocation could be confirmed while one node was down, and that node would serve the token all the same.
An independent review checked the rest for a node that is alone. It can't tell its case from being the last of three, where promise 59 wants status for a good token. Metrics say no more than status does. Routes are how a client that knows only that node finds the others, and its marks name offsets from before the cut.

**Fixed: the revocation was confirmed** if the two were on the larger side, without the epoch store, and had every shard there. Their writer then doesn't say `cut_off`. The client had to reach neither of them, and only such nodes of that side as forward its ping but give no list of tokens, as after a restart.
Since `cut_off` also steers other clients, the answer to a ping has a new field, `no_store`, which only a revocation reads. The client waits while a writer says either.
`TestAWriterThatMissesARevocationSaysThatItIsCutOffThoughItHearsMostNodes` demanded `cut_off`. With the same staging it now demands `no_store`, and also no `cut_off`, and that `no_store` ends with the split. It and `TestARevocationWaitsForAWriterWithoutTheEpochStore` failed before. The whole command was not staged.
A first draft crashed a node that had no map yet (`TestANodeWithoutAMapAnswersAPing`).
That cost a field in the session protocol, whose version is the same. A client that reaches neither a writer nor its follower by itself now also waits, or fails, while that writer has no epoch store.

**It can still be confirmed right after the split**, before the writer has noticed it. In one story each, that took 0.15 s, and 2 s with a `--suspicion` of 1 s. By the client's code, it pings that soon only if the absent nodes refuse its calls, or the suspicion is long. The whole command was not staged.
No fix was tried for this. The ping could name the token, and the writer say whether it still takes it. That could only be added to `no_store`: a token that revokes itself pings first, when every writer still takes it and has a current map.
An independent review found the changed story as strict. It passes on twenty seeds, and fails if `no_store` is never said, or always. In 30 staged splits with the default suspicion, the writer said one of the two from 0.14 s on, also while the voter on its side restarted.

**Tests.** `TestARevokedTokenReadsNothingAtANodeThatIsCutOff` fails without the fix. `TestAGoodTokensWatchGoesOnAfterItsNodeWasCutOff`, `TestATokenReadsAShardWithoutAQuorumAtANodeThatReachesTheEpochStore` and `TestANodeThatThawsWithoutVotersShowsGoodTokensAShardThatWorks` bound its cost.
`TestANodeThatThawsTakesGoodTokensAgain` wanted a token's stale read to be answered by a node that was alone, which is this bug. There it now asks for status, after the same wait, and the last of those three has the read.
`TestARevokedTokenReadsNothingAtReplicasThatAreCutOffTogether`, `TestARevokedTokenGetsNoStatusFromANodeThatIsCutOff` and `TestAWriterThatMissesARevocationSaysSoRightAfterTheSplit` are expected to fail.

**Cost.** A node with no way to the epoch store or to a shard's other replicas, such as the last of three, answers no good token's reads of that shard either. Promises 46 (any node takes any request) and 73 conflict there, since the node can't tell a good token from a revoked one. A right answer comes first, so it keeps 73. Its open watches and Views keep what they have. DNS, a node's certificate and a cluster without tokens are not affected.
