# A review of the round's last changes to tests

The reviewer wrote none of the changes in the first table. What the review itself changed has had no second check, and is marked **new**.

| change | verdict |
| --- | --- |
| d569af5b: D2 excuses an event below a floor from before the disaster, if the answer has `thinned_below`. | The old check was wrong: seed 940011804, played at f050fa20, told its reader of a true removal. The excuse was wider than it had to be, since it would have covered a read of one stream from a cursor, which must fail instead. **New:** that has no excuse, nor has a watch, and a stream's read without a cursor is excused only below the horizon that it states. Asking what such a read gets [found a bug](../bugs/stream-unreadable-after-a-forgotten-floor.md). |
| 242724a3: the catastrophe's operator confirms `records_left_out`. | Right: it is the manual's step, and D1 to D4 stay on. But it would have confirmed a false report too. **New:** only if the operator has vouched. Seed 942004377 still passes. |
| eeab61d3: a move home excuses only its own shard, in `stalls_test.go`. | Stricter. Its count of short shards matches `shardProblems` case by case, and must equal the number in the finding. If the log's or the status's format changed, it would excuse less. |
| 804808d9: no reader holds the conformance suite's load back. | Stricter, and it failed without cause on busy cores: [see below](#the-conformance-suites-load). Its share of appends for the first stream went from 50% to 52%. |

With these, 400 seeds passed in a build where every one ends in a catastrophe, and then reads each stream forwards, backwards and from a cursor.

## The conformance suite's load

The rolling upgrade failed with "the client in python has had no entry". The record shows no stuck watch. It took 35 to 100 events a second, of 130, and fell 198 s behind. Once the load stopped it took 580.
The suite asks a driver for one event at a time, so each costs a round trip through that process's busy event loop.

**New:** each append first waits for two round trips that touch no node and no reader. A starved driver thus slows its own load. One that the suite has frozen doesn't, as a second review asked. A watch that is slow in itself still falls behind and fails, which the first form of the suite let pass.

## Through the balancers

These were trials with a patched suite, once each, and CI doesn't repeat them. Each client had only the balancer's address.

| file | clients | result |
| --- | --- | --- |
| deploy/haproxy.cfg, with its line for TLS | Go, TypeScript, Python | Every promise was kept, through every fault. The longest wait of a write was 11.4 s. |
| deploy/nginx.conf, without TLS or tokens | TypeScript, Python | Every promise was kept through kills, cuts from the clients, lost answers and frozen clients. Beside a node that was frozen, or cut off from its peers, no answer was wrong, but the clients didn't get all their work done. With [a fix](../bugs/packages-behind-nginx-wait-at-a-frozen-node.md), every promise was kept through those faults too. |

## Tests that had been loosened

| tests | now |
| --- | --- |
| Stories with `WaivePromises` | **New.** Each was played with the checkers on, and with `WaiveLost`. 22 calls are gone, and 20 have become `WaiveLost`. Those stories pass on seeds 1 to 5. The calls that are left are in stories of two clusters or histories, or of a mistaken `vouch`, and in one that measures memory. |
| Tests of late expiry that wanted only a mark | **New.** The other five of the registry's stagings also want the expiry within a hold and its grace, three of them in a slow test. The two stories of steady silence still want only marks. No old form ever passed: each was expected to fail, and the promise is now about the mark. |
| The simulator's L2 on half of the leases | As strict as before, by `TestFixedSeedsWithoutLingers`. The old demand is wrong for a lease that states a linger, since its holder has asked for no hold. |
| P4e under overload | The old demand was wrong, since a node can't end a request that it has not read. The caller is still held to its deadline in every run. |
| Half the parallelism under the race detector, and `make test`'s time limit | Neither is an assertion. To undo them would only starve the clusters. |
| The transport's first envelope, and the idle poller's lag | The old tests were wrong, since a slow dial drops its queue by design, and a thread without a CPU does lag. The limits are the same. |
| The outside checker | It is no part of this tree, and was not changed. Its wider rule for repeats lets a failover repeat events while a stream moves. The simulator's G5 has no such excuse. |
