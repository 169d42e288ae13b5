# xDS inside the node

**The problem.** Envoy, and gRPC callers outside Go, could find services only by DNS or with code of their own. An independent trial, of 173 lines over `client.View`, served grpc-go and found two traps. Two names with one address make gRPC reject the whole list. And with two servers in its bootstrap file, gRPC didn't leave a dead one in 20 s.

**The options.**

| question | chosen | not chosen |
| --- | --- | --- |
| Where | On the node's port, behind the guard | A separate process spares the binary 12 MB, but is one more thing to deploy, and needs its own tokens and budgets. |
| On what | go-control-plane's types | Its cache has whole snapshots for each node id, and no notion of a list that has grown stale. Our own copies of the messages would be small, but could not be checked against Envoy's constraints. |
| The token | A header, or `node.metadata` in the first request | With only a header, stock gRPC can't be served under TLS: its bootstrap file can name only a JWT. With no token, as in DNS, whoever reaches the clients' port would see the services. |
| The list | One `client.View` for each token and service, encoded once | The trial had a view for each stream, so a thousand callers would hold a thousand copies. DNS's views are polled by queries, and can't say when something has changed. One view for all tokens would have nobody to charge. |
| A refused name | Ends the stream for a listener or cluster, and is a `resource_errors` entry for endpoints | To leave a listener out says that it was deleted, so one node without the flag would fail a caller's calls. To end Envoy's one stream would let one wrong name stop all its clusters. |

**What the token in a request costs.** The node decodes one request of a stranger's: 512 KiB and 8,192 fields at most, within 2 s, on the strangers' budget. That happens only with `--xds-prefix`.

**Rule X1: send only a list that the registry has just confirmed, and never "empty" for "unknown".** It took more than ending the stream:

- A stock caller calls again on the same connection, and so at the same cut-off node. The guard therefore closes the connection too.
- A shared view may be some seconds older than the list that a new caller brings from another node. So a first list that is empty waits for a progress mark from after the request. That delays the failure of a call to an empty service by up to 3 s.
- A restored cluster has no registrations, though the instances still serve. Callers send back the version of their last list, so versions name the cluster and history. One from elsewhere is sent no empty list for 5 minutes. That is a guess, since a TTL can be a day. It also ends if the caller takes any list and then reconnects, and it doesn't keep the first instance that registers again from getting all the calls.

**Measured**, on six shared cores of a busy machine, with three nodes and 100 instances. The time is from the start of a registration until the last stream has the list, over nine changes in each of three runs. All streams were on one connection.

| streams | median | slowest | the node's anonymous memory |
| --- | --- | --- | --- |
| 1 | 2 to 3 ms | 9 ms | 20 to 23 MB |
| 2,000 | 36 to 55 ms | 92 ms | 131 to 132 MB |

**What it costs everyone**, with the flag or without:

| | before | after |
| --- | --- | --- |
| The binary | 68.6 MB | 80.2 MB |
| CPU of `tideline --version`, in three rounds of 30 | 21 to 24 ms | 26 to 28 ms |
| Its resident memory, once | 51 MB | 60 MB |
| CPU of a build with an empty cache, once | 295 s | 341 s |

The Go client imports none of it. grpc-go's own xDS resolver is imported only under the build tag `tools`.

**Not done.** Envoy was not run, since no package of it was at hand. The resources pass the constraints in its `.proto` files, and a test speaks the protocol as it does. Java was not tried. Deltas would spare large services the whole list, but gRPC has none.

**Tests.** `TestRuleX1` and the others in `internal/server/xds`, and `TestStockResolversFollowXDSThroughARedeployAndTheLossOfANode` in `test/tools`.
