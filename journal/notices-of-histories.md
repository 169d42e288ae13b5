# A client that reaches two histories carries signed notices between them

**Problem.** Nodes that `recover` gave up, or the old machines of a moved cluster, [acknowledge writes until they hear of the later history](bugs/two-histories-serve-until-they-meet.md). Only its nodes could tell them. A Go client that reached both sides refused one, and told nobody. One that had seen the old side go on even kept writing to it. A review proposed that clients carry the news.

That news stops a whole cluster, and a client can't be trusted with it. It needs no token either, since a recovery revokes them all: each side denies the other's clients.

**Decision.** A session that has had answers from two histories relays four messages between a node of each, and decides nothing. Each answer has a challenge, and a notice of the node's history that is signed over the other's challenge, with the key of the node's certificate. A node heeds a notice only if it would accept the signer's link, and its own boot made the challenge in the last 10 s. It then stops wherever the map would have stopped it, and tells its fellow members. A node that might follow the later history asks for the map instead.

| option | what came of it |
| --- | --- |
| The client says which history it has seen. | Any tenant can stop any cluster: `histories/flaw/anyone-signs-a-notice` in the model. |
| The client carries the map. | Reasoned only. It has the tokens' hashes, and is large. |
| A secret in the map, which both histories inherit. | Reasoned only. It would work without TLS, but needs a new command, and must be there before the fork. Worse, a drill on copies has the secret too, so one of its tenants could stop the original, though the drill has another authority. |
| A signed notice in every Hello, which the client keeps. | This was the first design. After a mistaken `recover`, an operator chooses the old history, and anybody who has kept a notice stops it again, for as long as the certificate lasts: `histories/flaw/a-notice-lasts`. |
| The same, with the time of day in it. | Reasoned only. It trusts both sides' clocks, and one that is ahead makes a notice that is good later. |
| The boot's id as the challenge. | A node that never restarted heeds a notice of a history that was ended long ago: `histories/flaw/a-challenge-lasts`. With a time added in the clear, the client asks for a notice for next week: `histories/flaw/a-challenge-is-foreseen`. So the time has a MAC. |
| Unsigned notices where there is no TLS. | Reasoned only. Anyone can open a link there anyway. But `tideline status` from a machine that reaches both a drill and its original would stop the original, though they have no route to each other. |
| `recover` leaves a notice in the bucket. | Not built. It could answer no challenge, and would have to be removed when the old history is chosen. |

**What is left.**
- The client must reach both within seconds. One that has only seen the later history some time ago stops nothing.
- A cluster without TLS gets no notices. Nor do gRPC and HTTP callers carry any: they keep to one node at a time, and [only refuse to go back](bugs/packages-go-back-to-a-superseded-history.md).
- A Go program that closes its client within a few round trips may not finish an exchange. [The commands wait for it](bugs/short-command-left-superseded-nodes-running.md).
- A request without a token may have 4 KiB, so a chain of certificates of over about 3 KiB gets through only with an operator's `--certs`.
- A history that `vouch` has parted from keeps its id, so no client sees two.

**Cost.** Nothing is added to a Hello, and a cluster with one history sees no exchange. After a recovery or a move, each Go client begins at most three in 5 s, of four connections each. A mistaken `recover` now also stops the sound side through a client.

**Tests.** `lab/model/histories/notices.go`; `TestAClientThatMeetsTwoHistoriesStopsTheEarlier`, `TestAClientOfASoundStoreStopsItOnceItHasMetARecovery` and `TestAClientStopsNoMemberThatMayFollowTheLaterHistory` in the simulator, which has no signatures; `TestOnlyANodesRecentAnswerToThisBootIsHeeded` for those; and `TestAClientThatReachesTwoHistoriesStopsTheEarlier` on real nodes, with a revoked token and with a node's certificate.
`TestARecoveryBesideASoundStoreNeverPassesForIt` wants a client that has met both to go on with the parent, so it now plays a cluster without TLS.
