# Behind nginx, a group's member ended when another node came back

**How it showed.** An independent test of the clients and connectors found it. Of 30 members that joined over gRPC while one node was down, 11 got `NOT_FOUND` for each `Acknowledge` once it was back.

**Cause.** nginx picks the node by a hash of the connection, and takes the next if that one refuses. So `Consume` went to the second choice, and later `Acknowledge` to the first.

**Fix.** A member's name ends with its node's address. Another node passes a gRPC `Acknowledge` on, with the caller's token, if that address is a member's.

| other option | why not |
| --- | --- |
| Try each node, as for HTTP | nginx can't act on a gRPC status. |
| No second choice for `Consume` | A caller that keeps its connection would wait for the dead node. |
| A header that names the node | Every caller would have to send it. |

**Cost.** Such a member's `Acknowledge` takes one hop more, and needs both nodes.

**Tests.** `TestAMemberBehindNginxOutlastsTheReturnOfAnotherNode` failed before. `TestAnAcknowledgeIsPassedOnOnlyToAMemberAndWithItsOwnToken` has TLS and tokens.

**Since then** deploy/nginx.conf [has been deleted](nginx-keeps-calling-a-frozen-node.md), and its tests run behind HAProxy.
