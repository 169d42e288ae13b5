# Behind nginx, a third of the packages' calls waited at a frozen node

**Found by** an independent test of the clients, and by [the conformance suite, run through deploy/nginx.conf](../reviews/the-last-changes-to-tests.md#through-the-balancers).

**How it showed.** With one node of three frozen, or cut off from its peers, 10 of 30 reads waited 30 s and failed. In two minutes of the suite, two leases of 2 s with no linger expired. No answer was wrong.

**Cause.** A package judges its node by its pipeline. nginx sent each other call to the next node in turn.

**Fix.** The packages name themselves in `User-Agent`, and the file sends all calls on one of their connections to one node. [Other callers](nginx-keeps-calling-a-frozen-node.md) still go to each in turn.

**Cost.** nginx balances the packages by connection, as HAProxy does. It takes the new file and the new packages together.

**Test.** `TestPackages/others/*/frozen_node_behind_nginx`. The tester's script passes, and so does the suite through nginx.

**Since then** deploy/nginx.conf [has been deleted](nginx-keeps-calling-a-frozen-node.md), and its tests run behind HAProxy.
