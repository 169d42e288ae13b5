# After a power cut, two nodes of three wait for the third

**Open.** Rank 302: After a power cut from which a machine doesn't return, or one on a single machine while another node is down or stuck, the rest wait for that node. Start it, or run [`tideline vouch`](../../docs/disasters.md#the-cluster-waits-for-an-absent-node).

**How it shows.** All nodes lose power, and one never returns. Or a node loses power and restarts while another is down, or has a stalled disk. Two replicas and two voters then run and can talk, which by promise 44 is enough.
Yet shards stay down, or can't fail over, until the absent node is back or an operator runs `tideline vouch`. Nothing is lost.

**Cause.** Rule 8: a node that has restarted can't tell whether its disk is an old copy.

**Why no fix is possible for a node that is absent.** Take nodes A, B and C. In one run all lose power at some moment, and A and B return.
In another, B is cut off at that moment, and a copy of A's disk is made. A and C go on, as promise 44 demands, and acknowledge a write. Then all lose power, B returns, and so does A, on the copy.
A and B have the same disks and get the same messages in both runs. If they serve in the first, they serve in the second, and the write is lost with only one bad disk. Promises 2 and 3 come before 44, so they wait.

That doesn't cover a voter whose disk is stalled, since it can still say what it has. The restart check also wants it to [sync a new term](../fencing-the-restart-check.md), because a promise that is only in memory doesn't outlive a power cut. A fix may be possible there.
An independent review let a voter promise from memory, and lose that term in a restart, in a throwaway copy of the model. With one restart and one rollback, three voters (4 M states) and four with a demotion (11 M) were safe. The search with two voters was stopped unfinished.
It was not built, because the model leaves out what a stalled voter has most of: entries and acknowledgements that wait for the sync. If its answer left one out, that could later complete a quorum with a forgotten acknowledgement, and a wait would have become a lost write.

**What was tried.** [A clean stop leaves a farewell](../shortening-rule-8.md) with another voter, which tells the two runs apart. So a rolling restart beside a dead node needs no operator, [on conditions](../../docs/guarantees.md#when-it-waits). Where they don't hold, it waits as after a power cut.
A process that crashes on a machine that stays up [proves its disk](../proving-a-disk-after-a-crash.md), which tells them apart too. Where it has no proof, it waits as after a power cut.
With nodes to spare, a dead voter is replaced after 2 s, and a later restart waits for nobody.

**Tests.** `TestTwoNodesOfThreeServeAfterAPowerCut` and `TestTheStoreOutlivesAPowerCutBesideAStalledVoter` are expected to fail.
