# Nodes that are cut off during a revocation still serve that token

**Fixed.** A node now accepts tokens only under [a lease](../authority-lapses.md), which a revocation waits out. That replaces the rules below, and narrows promises 44 and 59.

Two replicas that are cut off together serve their shard to a revoked token, and store its writes, though the revocation [is then not confirmed](revocation-confirmed-too-soon.md). A node that is cut off alone still gives it status, metrics, routes and progress marks, but no records.

**How it showed.** The outside check revoked a token while a node was frozen, and thawed that node with the others out of reach. After 1.5 s it answered the token's reads that allowed staleness. So did a node that was cut off without a pause.

**Cause.** Each node checks tokens against its own copy of the map, and a read that allows staleness needed no other node.

**Fixed for a node that is alone.** A node shows a token a shard's records only if it reaches the epoch store, or another replica has confirmed the shard within a second, which tells it of any revocation (`mayShow` in `node/revocations.go`). A revocation waits two seconds for a node that doesn't answer.
Otherwise a read waits for a confirmation, as one that allows no staleness does, and a watch that is behind gets no more pages. Renewals needed a confirmation already, so this costs no lease.

**What can't be fixed.** Nodes that are cut off see the same disks and messages whether or not a token is revoked on the other side. So they serve the revoked token, or refuse every good one too. Promise 44 has a shard serve while two of its replicas can talk, and promise 59 has status work with no quorum.
Or the revocation could wait for every node, as it now does for such a pair. That would keep the letter of promise 73, but no revocation could be confirmed while one node was down, and that node would serve the token all the same.
An independent review checked the rest for a node that is alone. It can't tell its case from being the last of three, where promise 59 wants status for a good token. Metrics say no more than status does. Routes are how a client that knows only that node finds the others, and its marks name offsets from before the cut.

**Fixed: the revocation was confirmed** if the two were on the larger side, without the epoch store, and had every shard there. Their writer then doesn't say `cut_off`. The client had to reach neither of them, and only such nodes of that side as forward its ping but give no list of tokens, as after a restart.
Since `cut_off` also steers other clients, the answer to a ping got a new field, `no_store`, and the client waited while a writer said either. A first draft crashed a node that had no map yet (`TestANodeWithoutAMapAnswersAPing`).
That left a gap [right after the split](revocation-confirmed-right-after-a-split.md), whose fix has replaced the field.
The whole command was staged later, on seven real nodes, three seconds after such a split. Before `no_store` it succeeded, and the pair stored the token's append. With the field, and with what replaced it, it failed as it should. Each was run once.

**Tests.** `TestARevokedTokenReadsNothingAtANodeThatIsCutOff` fails without the fix. `TestAGoodTokensWatchGoesOnAfterItsNodeWasCutOff`, `TestATokenReadsAShardWithoutAQuorumAtANodeThatReachesTheEpochStore` and `TestANodeThatThawsWithoutVotersShowsGoodTokensAShardThatWorks` bound its cost.
`TestANodeThatThawsTakesGoodTokensAgain` wanted a token's stale read to be answered by a node that was alone, which is this bug. There it now asks for status, after the same wait, and the last of those three has the read.
`TestARevokedTokenReadsNothingAtReplicasThatAreCutOffTogether` and `TestARevokedTokenGetsNoStatusFromANodeThatIsCutOff` are expected to fail.

**Cost.** A node with no way to the epoch store or to a shard's other replicas, such as the last of three, answers no good token's reads of that shard either. Promises 46 (any node takes any request) and 73 conflict there, since the node can't tell a good token from a revoked one. A right answer comes first, so it keeps 73. Its open watches and Views keep what they have. DNS, a node's certificate and a cluster without tokens are not affected.
