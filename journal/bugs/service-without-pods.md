# On Kubernetes, two dead voters took every pod out of the Service

**How it showed.** With two voters of five nodes dead, 10 of 32 shards still served. Every survivor's `/readyz` gave 503, so callers of the Service lost those shards too.

**Cause.** The manifest chose pods by `/readyz`, which needs the epoch store. A shard with a writer and a follower doesn't.

**Fix.** The manifest asks `/readyz?serving`, which is also 200 while a node knows no leader and still writes a shard. `/readyz` is as it was.
A node that is cut off serves no shard, and one that is rejoining a sound cluster knows a leader, so neither passes.

**Tests.** `TestANodeThatServesWithoutTheEpochStoreSaysSo` and `TestOnlyANodeThatServesWithoutALeaderStaysBehindTheBalancer`. The manifest has not been run on Kubernetes.

**Cost.** None known.
