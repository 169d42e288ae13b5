# A node's right to accept tokens is a lease

**The problem.** Each node checked tokens against its own map for ever. Two replicas that were cut off together [served a revoked token](bugs/revoked-token-at-nodes-that-are-cut-off.md), a lone node gave it status and metrics, and `token list` could be of any age. Five special rules had grown around this: a wait after a pause, a confirmation before a write, another before a read, an exception for a long `--suspicion`, and a client that pinged the writer of every shard that absent nodes might serve.

Nodes that are cut off see the same messages whether or not a token is revoked elsewhere. So they serve revoked tokens, or refuse good ones too. They now refuse.

**The rule** is at the top of `node/authority.go`. A node asks the voters five times a second, and all members only while their answers are overdue. Answers from most members, or most voters, are good for a second from the question. A revocation returns two seconds after half of the members and most of the voters know of it, so each kind of majority has a node that knows.

| option | outcome |
| --- | --- |
| Refuse tokens while the failure detector finds the node in a minority. | Two lines, and both failing stories passed. But the detector's verdict has no bound: with `--suspicion 1s` a far member is missed only after many seconds, and after a pause it first reads old heartbeats. |
| Use the echoes in heartbeats as the answers. | Not built. They come at a rate that `--suspicion` sets, and seldom between far members, so the lease's length would have to follow a flag. |
| Only the voters renew a lease. | Exact under any change of members. But two lost voters would stop every token in a cluster of any size, though shards with a working writer go on. |
| Only most members do. | Four nodes that lose two would stop, though the epoch store works. |
| **Either, by questions of their own; and a node passes its lease on, less its age.** | Chosen. Without the last part, a node with one working link lost its tokens, where it used to forward them. |

The nodes, and not the client, decide when a revocation is enforced, since a client behind a load balancer reaches only one. The client lost its pings and its reasoning about routes.

**Wrong guesses.**
- Stopping the pages of a watch that is behind was not enough. A live watch got one more event before its connection was consulted, which a caller with a certificate could append on the same side. Mutant 22f keeps that.
- A node first noted only which tokens *in its own map* were revoked. One that was replaying the Raft log could then meet a token's creation after it had heard of its revocation. It now keeps the whole list that it was told.
- Half of the members was not enough. Three of five were cut off from two voters, a sixth node joined those, and a revocation returned while the three were still most of their own map. Counting by every earlier list would block revocations for ever once the two oldest nodes were down. So the map records which members the others are known to count (`shardmap/introduced.go`).
- A node that has just started has no lease yet, and first told the others so, as one does after a pause. Every restart or join then held dead leases for 3 to 7 s. The audit with `-tls` found it, and `TestANodeThatStartsOrJoinsHoldsNoLease` keeps it.
- An operator must see the tokens before a recovery, and any node without a quorum may be about to have one. So `token list --certs` was stale again in a minority. That list now has to be asked for, with `--unconfirmed`.

**Cost.** Each node sends the three voters 15 small messages a second in all, and gets as many back. A minority serves no token, which narrows promises 44 and 59. Exactly half of the members, without the voters, count as a minority.

**Checks.** `lab/sim/stories/authority_test.go` has 60 patterns of cuts on three to seven nodes, made while a revocation is on its way. Mutants 22a to 22i each fail a story. `lab/model/authority` models the rule, and [found two more holes](reviews/replaced-tests.md#the-model-of-the-lease-on-tokens).

## Descendants

A token that a revoked admin had made went on, so a thief needed only to make one. Revoking them always would make every rotation of an admin's token an outage, so the caller must choose.

Each token records its maker. A whole list of ancestors could take half a million entries in the map, so a revocation hands the children to the revoked token's own maker instead. The set is worked out when the command is applied, which catches a token that is made while it is on its way.

Tokens from before this have no maker. Their serials, rights and sponsors bound who could have made them, and all that could be descendants count as such. Leaving them out would have let a thief's token from before the upgrade survive `--descendants revoke`.
