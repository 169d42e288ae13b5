# Marks, revisions and fences on real processes

An independent review, with the code open, of [unheard leases](../unheard-leases.md), [revisions](../writes-say-what-they-replace.md), [fences](../fences.md) and [marks for keys](../late-keyed-attempts.md). It found two bugs, both fixed, and no lost write or wrong answer.

## Method

It extended an earlier review's black-box checker, which is not in the repository. Each node is a process with its own network namespace and file system. Clients call by Go, gRPC and HTTP while nodes are killed, paused, cut off, wiped or lose power, and the record is checked against [the promises](../../docs/contributing/promises.md). The checker catches all 78 ways in which it was given a spoiled record. Nodes and clients shared three cores of a busy machine.

The 19 runs counted here were on four builds, as fixes landed. Two more, of dead machines and zones, passed on a fifth. They took 51 minutes, with 173 faults, 2.6 million acknowledged appends, 1.8 million tries at renewing, 14,260 marks and 6,257 revivals.

| new check | uses | failures |
| --- | --- | --- |
| No mark within a TTL of an acknowledged renewal, and no acknowledgement before its revival | 644,597 | 0 |
| A lock is taken only from the unheard, and a name is refused only while somebody has it | 97,720 | 0 |
| DNS, Prometheus and the resolver list what the refill rule gives, as written anew from the guarantees | 94,772 | 0 |
| An update, registration or saved cursor that was given up undoes no later one. Deadlines were 1 to 128 ms | 229,711 | 0 |
| A write replaces only the revision that it names, and a conflict has a cause | 136,517 | 0 |
| A name's fencing tokens never fall, and a refusal has a later one | 104,258 | 0 |
| A key with a mark that is repeated after 170 s is no second copy | 5,440 | 0 |

Three old checks changed with their promises. A lock that is taken, or a stated linger that runs out, is no lost lease if a fault hindered its holder. A lease that is marked on time may expire within the limit on a hold. A look-up is compared with the offered instances.

## Found

| what | how | now |
| --- | --- | --- |
| Marks could starve. | They went in the order of the table. Beside 800 leases with 30 KB of metadata that kept lapsing, a dead instance of another service with a TTL of 3 s was still listed as heard after 40 s. | Tenants take turns, oldest first. The same run marks it after 3.9 s. |
| A mark for keys could be outdated from the start. | A new client whose connections took 300 ms got offset 0 for most shards of a healthy cluster, and 66 of 80 first calls failed for good. From a node in a minority, 4 of 80 did. | `KeyMark` waits for the shards. All 80 pass, and the minority gives an error. |

A mark with a `+` in the query of a raw append was refused as bad base64. It is now taken as it was pasted.

## The bound for the dead

It is the TTL and 3 s, from the later of the death and the last change of writer.

| what died | latest mark or expiry, beyond the TTL |
| --- | --- |
| A fifth of the holders with a node, or some seconds after it | 1.1 s |
| A third of the holders, or four fifths with a node | 1.1 s |
| One zone of three on six nodes, with a third of the holders | 1.1 s |
| Holders here and there, through 15 clean restarts | 0.8 s |
| The worker of `examples/go` and a node, each of three in turn | 0.6 s until another ran the execution |
| 60,000 leases at once, on five nodes | 2.0 s, or 2.8 s if a node was stopped meanwhile. If one was killed 11.4 s, since its shards start the TTL afresh |

Reviving all 60,000 took 2.8 to 3.4 s.

## Runs that failed

Five of the 19 broke limits on time, and no other check: dead leases lapsed late, appends waited over 5 s, or status stayed bad. Two ran beside a full CI run, and three beside a second cluster on the same cores. Where status was read for those moments, it said that nodes were overloaded or that a writer's time had stopped. The three were run again alone, one with rolling restarts only, and passed. So the bound is not shown for a cluster that is short of CPU, and the guarantees don't give it there.

## Wrong guesses

- The first calm run held expiry for `mass_silence` for 35 s, which looked new. b18acb5 did the same in one of two runs: the load's churn is about the size of a crowd.
- A revival against a taker, a mark in flight at a failover or a handover, and marks in a checkpoint all held. Holders with TTLs of 1 and 2 s were cut off again and again while nodes failed, for 6,368 marks and 5,697 revivals.
- A Go client built at b18acb5 lost no live lease and got no wrong position. Its checker objected to marks, which it takes for updates, and its strict JSON parser to the new fields.

## Not shown

- That `EXPIRED` is no later than at b18acb5 under Harborline's churn. The one pair of runs, by gRPC at scale 0.15, saturated the cores: at most 14.9 s late before and 15.0 s now when calm, and 58 s and 64 s at any time. Through minutes of one fault after another, a marked lease expired up to 285 s late.
- Whose fault it was that this saturated run marked 2,028 live leases. None was lost, but a lock among them could have been taken. Its load generator lagged by seconds too.
- Tokens and TLS under faults, `RemoveFence`, and data written by b18acb5.
