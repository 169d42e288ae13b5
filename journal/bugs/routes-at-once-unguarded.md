# No test noticed when the heuristic `routes-at-once` was switched off

**How it showed.** `make heuristics` at 272d62b found it unguarded.

**Cause.** Its story measured one failover. Without the heuristic, gateways waited about 110 ms longer on 7 of 12 seeds, and the story's own seed had become one of the others.

**Fix.** The story measures eight failovers, and holds each to the same limit.

**Tests.** `TestAGatewayWaitsNoLongerForAFailoverThanAClientOfEveryNode` now fails on all of twenty seeds without the heuristic, and passes on them with it.

**Cost.** None.
