# Behind nginx, a package's reads could all wait at a frozen node while its appends worked

**Fixed.** deploy/nginx.conf gives a package's pipeline to its connection's own node or to none.

**Found by** an independent test of [the fix that keeps a connection to one node](packages-behind-nginx-wait-at-a-frozen-node.md).

**How it showed.** After a rolling restart, one node was frozen or cut off. About a fifth of the clients then failed every read, and never left their connection. No answer was wrong.

**Cause.** If a connection's node was down, nginx gave its pipeline to the next. Once the node was back it got the connection's other calls again, and the pipeline's pulse said nothing about it.

**Fix.** That pipeline now fails, so the package makes a new connection. Other calls still go to the next node. Spares, members and the further channels of a crowded client have no pipeline, and would otherwise fail while a node is down.

**Cost.** While one node of three is down, a third of a package's tries to connect fail and are made again. With 18 clients through a kill and a rolling restart, no call failed, and the longest append and read together took 1 s. In an independent test, the slowest append and read took 2.1 s for 1.1 s with a node killed (one run each), and 1.7 to 4.6 s for 1.0 to 4.5 s with one cut off (five runs each).

**Test.** `TestBehindNginxAPackagesCallsGoToTheNodeOfItsPipeline`. The tester's script showed the bug in two of three runs before, and in none of four after.

**Since then** deploy/nginx.conf [has been deleted](nginx-keeps-calling-a-frozen-node.md), and its tests run behind HAProxy.
