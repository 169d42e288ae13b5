# One tenant's flood slowed other tenants' gRPC and HTTP calls

**How it showed.** A reading of the manual found it. It was part of [another bug](one-tenants-flood-warns-all.md), whose fix left it. How long the wait got on real nodes was not measured.

**Cause.** A node has one channel to each writer for each kind of call. Tenants took turns in its queue, but one could fill its whole window. Another's call then couldn't leave until the writer had acknowledged some of the flood.

**Fix.** Beyond the window there is a reserve of half as much, for tenants with at most a sixteenth of a window waiting. A flood soon has more than that, and so loses the use of it.

**What is left.** The call still reaches the writer behind the part of the flood that has left, at most 384 KiB of renewals or 6 MiB of writes. A direct client's waits behind a flood in the writer's queue in the same way.

**Test.** `TestAnotherTenantsFloodCostsACallNoRoundTrip` failed before. It counts messages, and no time. It covers renewals and writes, but not reads, or the CPU that a flood takes.
