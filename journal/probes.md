# `/readyz` approves the next step, and `/servingz` steers traffic

**Problem.** `/readyz` was 200 on an empty disk after 0.3 s. Replacing three machines in turn by it, as an instance group does, lost 7,001 of 8,000 acknowledged events. One verdict served for "give it traffic" and "go on to the next node".

**Decision.** `/readyz` fails while the node lacks history that its peers can give it. So does `/readyz?serving`, which deployed Kubernetes files use for their rolling steps. `/servingz` is the old verdict, for load balancers: a node that is copying serves correctly, since it reads what it lacks from its peers.

| the node lacks | ready? | why |
| --- | --- | --- |
| records, a checkpoint or the state of a shard that it is a home of | no | |
| an open epoch that has only two replicas | no | Repair doesn't see that gap until the epoch closes. |
| the newest map, or the check of its log after a start | no | It can't know what it lacks. |
| what it copies as a temporary home | yes | One death would make every survivor unready for hours. The usual homes' probes cover those records. |
| records that every member has said it lacks | yes | No wait brings them back, and nothing could be restarted meanwhile. |
| records that only an unreachable peer may have | no | Otherwise a node that is cut off from its two fellow homes would approve wiping them. |

**Rejected: `status --check` as the probe.** It fails on every node when one is down, which empties a load balancer.

**Rejected: only what the node once had.** That would keep the survivors ready after a drain or a removal. But a new node would be ready before it had copied its share, and an instance group that adds a machine and then deletes an old one would lose data.

**The price.** After a drain or a removal, all nodes that gain homes are unready together until they have copied them. Kubernetes has one probe for both jobs, so a Service for clients must not drop unready pods.

**Tests.** `TestReplacingEveryDiskByTheProbeLosesNothing` and its neighbours. Every random seed compares each ready node's disk with its map.
