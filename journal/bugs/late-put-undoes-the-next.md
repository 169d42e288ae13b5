# Over gRPC and HTTP, a call that stated no `seen` or revision took effect whenever it arrived

**How it showed.** In an independent check of every promise, a proxy held put A. Its caller gave up, and had put B acknowledged. Then A arrived, and replaced B. Deletions and registrations did the same.

**Cause.** A node can't tell such a call from a new one. If the caller had put B and then A, the nodes would get the same bytes at the same times.

This entry long said that no fix was possible, since it assumed that a plain put must succeed. These were weighed then:

| way out | why not |
| --- | --- |
| Heed `Grpc-Timeout` | The check sent it. It is a duration, which begins when the call arrives. |
| Notice that the caller has closed | [Nodes do](abandoned-registration.md). The check's proxy kept its own connection open. |
| Date the call by TCP or TLS | That dates the proxy's connection, which is new. |
| Refuse a put soon after another | That refuses the second run, and a longer delay passes it. |
| Demand a date, `seen` or a revision | That works, as the check's control showed. But `curl` could no longer put in one call, and the last release's programs would fail. |
| Redirect to a URL that has `seen` | A caller that has left would not follow. But nor do plain `curl` and gRPC. |

**Fix.** The fifth row, narrowed: a write that would replace or delete something must name it, or say `force`. A free name still takes one call. The gateway takes a call that names nothing to have seen nothing (`gateway/replacing.go`), and its refusal says what to send. An eviction needs its incarnation, and a change to a namespace that exists needs the revision. The Go client, the commands and the packages' own methods named what they replace already.

A review tried `seen` 0 for every such call, and showed that it stops the late put, deletion and registration. That alone was not enough. A shard takes every absent key for deleted at the last deletion that it has forgotten, and it forgets them all when its node restarts. So in any cluster that had been used, a put to a new key would have taken two calls. A write now says that it is `unstated`, and only a deletion that is remembered refuses it.

| choice | why |
| --- | --- |
| A bare put is refused after a remembered deletion, though the name is free | Otherwise a late put would undo the deletion. |
| `revision` 0 without `seen` still takes any absent key | It says what it replaces, and a loop of get and put would otherwise never end. |
| A saved cursor no longer moves forwards by default | A late one could pass a cursor that was moved back, and its reader would skip events. `only_forwards` asks for the old rule. |
| A bare registration has `seen` 0, and not `replaces` 0 | `replaces` is part of what an idempotency key stands for, so a repeat through a node of 0.4.0 would be another request. |
| Parked events of all streams take `force` | `seen` is a place in one shard. |

The gateway's guess after a freeze, that a registration may have been given up, is deleted. The rest of `gateway/thaw.go` stays: a write with a bare key that lay in a frozen node's socket did reach the node in time, and must not be stored twice.

**Cost.** Replacing or deleting takes two calls, or `force`. gRPC and HTTP programs for 0.4.0 that made bare calls are refused until they are changed, and so are such calls through the packages' `call`.

Older scripts of independent tests that delete a stream, drain an instance or change a namespace by a bare call were given `force` there. The late calls in them stay bare.

**What is left.** A late write can take a name that is free, as the guarantees state. A node of 0.4.0 serves bare calls as before until it is upgraded.

**Tests.** `TestACallThatNamesNothingReplacesNothing`, `TestAWriteThatNamesNothingTakesOnlyANameThatIsFreeAsFarAsTheShardRemembers`.
