# A quota trims only by an exact count

**The problem.** Independent tests of storage and of the operator's tools found five ways in which a quota dropped events that fit. Two came from the disk's estimate, which counts [uncommitted records](bugs/quota-trims-for-uncommitted-events.md) and [repacked ones twice](bugs/quota-counts-a-repacked-event-twice.md). Three came from rounding towards deleting: to [a 128th of the offsets](bugs/quota-trims-most-after-a-recount.md), which [jump after a restore](bugs/quota-drops-everything-after-a-restore.md), and [in every shard](bugs/quota-trims-a-write-in-every-shard.md).

| option | outcome |
| --- | --- |
| Mend each error of the estimate. | Not tried. The next error would delete events again. |
| **Let the estimate start a trim, and count committed events before deciding it.** | Chosen. |

**The rules.**
- A tally is exact while it has seen each event applied, and none has left. Otherwise the writer reads the namespace's events as any reader would, four shards at a time (`history/recount.go`).
- Samples are spaced by the namespace's own bytes, and lie between writes. So the spread of offsets doesn't matter.
- Each shard rounds towards keeping. The next may give up what that kept, but only of the same age, so rounding doesn't add up (`quota/ladder.go`).
- Where streams are removed all the time, no count is ever current. After two counts in a row have been overtaken, a trim goes by what the namespace had during the last. From cluster version 4, [removals wait for a count](removals-and-a-quotas-trim.md) instead.

| case, on real nodes | wanted | before | after |
| --- | --- | --- | --- |
| 3% over, beside a neighbour, after a recount | about 910 of 1,000 | 100 | 913 |
| 1% over, in 256 shards | about 187 of 202 | 68 | 189 |
| just over, after a restore | 93% of the quota | none of the restored | 93% |

`TestAQuotaDropsOnlyWhatDoesNotFit` checks the promise on real nodes, by its own count of bytes: with 256 shards, neighbours and bursts, after a recount, a failover, a restart and a restore.

**Cost.** The first trim after a restart, or after a trim or deletion of one of its streams, reads the whole namespace, from the archive too. The quota is passed meanwhile. With 400 MB in 8 shards, cached, on three busy cores, the first trim after a restart took 0.8 s, and the next 0.7 s. Nothing larger was timed.
