# An overload takes over a minute to drain from a busy cluster

**Open.** Rank 310: After an overload, appends can go on waiting for their timeout divided by the busiest node's spare share: 100 s at the default, if that node is 70% busy. A Go caller that would rather have some refused can set `AppendOptions.ShedAfter`. For others, a shorter timeout shortens that.

**How it shows.** The benchmark of overloaded CPUs found it. In the simulator, the load is 70% of the capacity, but three times the capacity for 20 s. A minute later about 5,400 appends still wait.

**Cause.** Clients queue appends oldest first for their whole deadline (`clientcore/line.go`), and only the spare capacity works that off. Take a deadline D, and the busiest node's load L and capacity C. After D the overload's own appends are gone, and at most L·D later ones wait. Those take L·D/(C−L), which makes D·C/(C−L) in all. [The manual](../../docs/limits.md#overload) states that bound.

The bench made it look worse. It held an append for up to D, and then gave it a new deadline. It now passes on what is left, except to thin clients.

| | D | L / C | bound | drained after |
| --- | --- | --- | --- | --- |
| `overload/links.json` | 30 s | 700 / 1,372 | 61 s | 58 s |
| `overload/cpus.json`, with C as in the last ten seconds of the backlog | 30 s | 10,000 / 35,600 | 42 s | 39 s |
| the simulator, seeds 0 to 4 | 20 s | 83, 78, 91, 67, 87% | 119, 91, 234, 61, 151 s | 93, 65, 113, 53, 66 s |

The real runs are one each, on a shared machine. In `cpus.json` the nodes carried 85,000 a second during the burst, which would give 34 s. That fell to 24,000 as the backlog shrank and one node ran out of it, so the best rate is not the C to plan with.

**What was tried.** An independent review refused appends after 2 s without credit. `cpus.json` then drained in 29 s, but 5 of 597 seeds failed, and a flat limit also refuses a bulk writer that is content to wait. Doing so only once an append has timed out passed the seeds, and showed no sure gain. Newest first would break a stream's order.

**What is mended.** With [`ShedAfter`](../shedding.md), the backlog is gone within about a second. It can't be the default, since a bulk producer makes the same calls and must wait. So the bound above still holds for callers that don't set it.

**Tests.** `TestAnOverloadDrainsWithinItsBound` holds the cluster to the bound. `TestABusyClusterHasDrainedAMinuteAfterAnOverload` is expected to fail.
