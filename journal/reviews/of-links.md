# An independent review of the fixes for broken links, and for answers after a loss

## Found, and fixed

- A node that woke from a pause could find a working lane [dead for good](../bugs/dead-lanes.md), so status was never clean again. That had stopped `make audit`.
- A writer [sealed working shards](../bugs/sealed-as-a-partition-began.md) on a relay's stale word, just after a partition began.
- After a rebuild, a conditional append took an [unsure event](../bugs/unsure-tail-after-a-rebuild.md) for the lost one that it named.
- After a rebuild, a checkpoint of a forgotten epoch made a dropped record [seem sure](../bugs/unsure-tail-after-a-rebuild.md).

## Found, and left

- A writer with one link left now [keeps its shard](../bugs/writers-traded-over-a-broken-link.md), so a second fault stops it. Of 18 stagings, three that served before now wait.
- Reads, and so backups, return unsure records with no mark, and report the loss after them. That was [fixed later](../bugs/unsure-records-read-as-history.md).

## What held

- The original stories for links, and the reproductions for rebuilds, repeats, conditions and `ReadLast`, pass. So do 100 random patterns of cuts on five nodes.
- With real processes and a link of 10 Mbit/s, all 256 shards served 31 s after the load ended, and the copying of 212 MiB ended within four minutes.
- The limit on silence: a run with starved nodes lost no lease. The sweep's cell `5n-0z-load70-calm-frozen` fails on two of three sets of seeds, on all three without the limit, and on one before these fixes.
- By reading only: a late page is safe from any peer, since its query names the epoch. A repeat that is answered as lost is "unknown" by every way in, since it has a key or was sent before.
  A stale count of hops seals only a shard whose appends wait, or whose follower has restarted, is lost or is full.

A bulk lane that is diverted onto the control lane under load was not tried.

## Changed tests

| test | verdict |
| --- | --- |
| `TestAWriteThatOvertakesALateSealIsKept` | Sound. Its old staging needed the takeover that was the bug. It has the same race and the same checks. |
| `TestReview` | Sound. No old case wants anything else, and members that hear a dead node were not a possible view. |
| the mutant `18b` | Sound. It removes the same line, which now needs its context, and is caught. |
| the heuristic `beyond-stalls` | Sound. It turns off the same branch, and is caught. |
| `TestReadLastGoesOnAfterAnAcceptedLoss`, `TestAnEnvelopeShowsWhileItIsArriving` | Each fails with its fix undone. They passed 8 and 20 runs on a busy machine. |
