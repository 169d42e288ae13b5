# An independent review of the packages and of large services

It read the TypeScript and Python packages, the conformance suite, and the code of pages, subsets, changes, DNS and `node balance`. It tried them on real processes, and found no lost, repeated or reordered event.

## What it fixed

Each has a test.

| fault | fix |
| --- | --- |
| **DNS gave a part of a service as all of it.** No list of addresses was marked truncated. So the C library got 29, Go 74 and Prometheus 253, where b18acb5 sent them to TCP for all. | It is marked, except for queries that offer what HAProxy does. |
| **Python lost a Ctrl-C** that came while the program was busy. The task's next call took the cancellation for a broken call, and tried again. | A cancellation is the task's, unless the package has closed the connection or given the call up. |
| **Python left a lost lock without an error**, if the body had blocked for a TTL and never awaited again. | Leaving raises `LeaseLostError`. |
| **4,096 watches made every other call time out** in TypeScript, since they took all of a connection's streams. Python had the same design. | Watches beyond 2,048 get further connections. |
| **TypeScript dropped a header or metadata named `__proto__`**, both ways. | The build patches the generated code. |

## What held

- **Lists.** A service had 12,000 instances of over 400 bytes, and about 140 changes a second. Nodes were killed or frozen 15 times in 75 s. Look-ups, polls with `since`, watches by name and by prefix, and subsets among 290 views were compared wherever two showed one offset: 58,000 comparisons, and no difference. 32,000 of them were of a Go client built at b18acb5. The packages got 1,168 lists, none short or with a repeat.
- **Leases.** 32 clients of the packages held leases of 3 s while each node was frozen for 7 s. None had under 1.6 s left.
- **`node balance --apply`** on six nodes, under appends, with one killed and one frozen. All 6,300 events were then read in order with a zone dead. No writer ended up outside `--writer-zones`.
- **The conformance suite** caught all five faults that were put into the packages: resending under new sequences, acknowledging a failed batch, resuming a watch without its cursor, a lock that always says it is held, and calling an unknown outcome refused.

## Changed tests and promises

| change | verdict |
| --- | --- |
| The suite holds appends back while a reader lags. | Accepted. Each fault still lasts until every client has done fresh work, and readers must reach the end. It held back 9% of appends in the run with the five faults. It no longer fails a reader that is only slow. |
| The old example repeated nothing after a restart. | That was lost. The workers' test now checks it, unless the shard has changed epochs. |
| The old example kept a 6 s lease at a frozen node. | The suite's leases of 30 s were weaker. A mock node now hangs on renewals, and checks that none may wait over half a TTL. |
| The old example repeated calls that were turned away. | The mock node checks that for renewals. Other calls return `RESOURCE_EXHAUSTED`, as documented. |
| The old example moved its cursor on a quiet stream. | The workers keep no cursor. |
| A large DNS answer came only over TCP. | Its replacement had dropped the truncation mark for addresses. That is the first fault above. |
| Tests fill a shard at 32 MiB, and one watches an uncrowded name. The Go client's tests run nodes as processes. | As strict. |
| Promise 40 | Honest, but the guarantees lacked its new exception. The rate follows from a constant, and was not measured. |
| Promise 65 | It didn't say that an answer can be partial with no sign, and the changelog said that large services had got none. Both are corrected. |

## Not covered

- Services near the new limits, such as 160,000 instances or 32,768 connections, and lists with unheard instances.
- A machine that sleeps, which stops the packages' clocks.
- TLS and tokens, beyond the packages' own tests. Resent appends under a namespace's limits.
- Real Prometheus, nginx and C library resolvers against a large service. The test sends their sizes of query.
