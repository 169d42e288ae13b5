# One tenant's flood slows other tenants' gRPC and HTTP calls

**Open.** Rank 357: A tenant that floods a node with gRPC or HTTP calls slows other tenants' calls of the same kind there, renewals included.

**How it shows.** A reading of the manual found it. It was part of [another bug](one-tenants-flood-warns-all.md), whose fix left it. How long the wait gets on real nodes was not measured.

**Cause.** A node has one channel to each writer for each kind of call. Tenants take turns in its queue, but one may fill its whole window. Another's call then can't leave until the writer has acknowledged some of the flood, and arrives behind the rest of that window.

**What could be done.** Keep a part of each window for tenants that have nothing in it. No fix has been tried.

**Test.** `TestAnotherTenantsFloodCostsACallNoRoundTrip` is expected to fail. It counts messages, and no time. It covers renewals and writes, but not reads, or the CPU that a flood takes.
