# A quota trimmed events for the sake of a batch that was never committed

**How it showed.** In an independent test of storage, all nodes crashed while a batch was only on the writer's disk. Once that node wrote again, a namespace at 53% of its quota lost events.

**Cause.** The disk's estimate counts records from beyond an epoch's closed end.

**Fix.** [A quota trims only by an exact count](../trimming-by-exact-counts.md).

**Test.** `TestAQuotaTrimsNothingForEventsThatWereNeverCommitted` failed before.
