# A newcomer reads the repository

An independent review, by a reader who knew Raft and Kafka and had only the repository. It followed the README and
[deploying](../../docs/deploying.md), traced an append, a failover and a renewal through the code, and added an operation.

`make demo`, the Go sample and a cluster of three nodes with TLS and a token all worked at the first try. The three walks were true to the code.

## What tripped it

| where | what | mended |
| --- | --- | --- |
| README | The watch printed nothing, since a new name starts after the two appends. The Go sample had no import path. | It reads the stream first, and gives the path. |
| The walks | The failover told of moving back before the seal. The append left out overload and a follower's watchers. | Numbered steps. |
| Words | Recovery, history, mark, hold, fence and window each mean two or three things. Incarnation, voter and sweep were not defined. Tenant was defined on five pages, in four ways. | A table of meanings, and one definition for users. Nothing was renamed. |
| Comments | Three named files that had moved. No test checks such names. | The three. |
| Guarantees | They said that the protocol never reads the wall clock, though events have times. They left revocation out of what depends on clocks' rates, and tokens out of when a shard serves. | Stated. The code is unchanged. |
| The changelog | The steps of the upgrade were in no order, one was under "Added", and one named a metric that has no reasons to leave out. Rationing was missing. | Ordered, by who must act. |
| Other pages | Table cells held whole procedures. Retiring a node stood under the upgrade from b18acb5. The list of mutants that stories catch lacked seven. | Broken up, moved, and replaced by a pointer. |

## The toy

A set for each name, with add, remove and list, took one package of about 100 lines and three rows of the table. On three real processes,
eight callers made 12,000 writes while the shard's writer was frozen, and again with a SIGKILL. None failed, and the set had the 4,000 members that it should.
The longest wait at the freeze was 128 ms. The set also outlasted a SIGKILL of all nodes, and a clean restart. The toy was then thrown away.

The traps:

- **The recipe and its example left out `Since`.** A replica of an older release skips the records of a machine that it lacks, so a rolling upgrade could lose them. That is from reading `node/machines.go`, and was not staged. A test now wants a `Since` for each write of a new machine. So an operation that ships also needs a cluster version in `api/api.go`.
- **A backup leaves the state out, and doesn't say so.** The recipe now does. A machine has no hook for backups: the first real one will need it.
- A test wants the new package in ARCHITECTURE.md's list. That is now a step of the recipe.
- There is no code for "not found", and nothing checks that a machine's refusal is a final one. The comment on `Proposal` now says which to use.

## Still hard

The rules for a lease without a linger, and rule 15 with them, can be followed only beside the code. A failover's safety is easy to check, but its timing is spread over `detector`, `health`, `placement` and `shardlog`.
