# A kill just after a refill brought the stubs back

**Found by** an independent test of [the fix for disks that are put back](put-back-disk-keeps-its-purges.md). A node was killed after it had written a pack again with its events, and before it had deleted the old one. Reads there were then empty with status clean, and a new disk copied the stubs.

**Cause.** The check after a start adopts a pack that the manifest lacks, under a new id, so reads prefer it. It did that after the pass had gone by. Adoption had assumed that any copy of a record is as good as another, which a refill makes untrue.

**Fix.** After each start, a node that retains records from before a loss waits for that check. It then has the disk give each of two overlapping packs the records that the other has whole (`storage/reconcile.go`). Only then does a pass begin, or [one that has ended](raft-logs-lost-disks-keep-their-purges.md) count. Until then the node is catching up, and warns peers that copy those records.

Two other ways were weighed:

- To begin the pass after the check is not enough. It sees one copy of each record, and a backward read or a copy of a whole pack may get the other.
- To sync the old pack's deletion before the refill ends leaves a crash between two of the new packs.

**Tests.** `TestNoStubThatAPowerCutBringsBackHidesARefilledEvent` in the storage, and `TestADiskVouchesForNoOldRecordsUntilItHasCheckedItsFiles`.

**Cost.** Nothing without a loss. After one, each start looks through the list of packs, and reads those from before the loss that overlap. Such packs both stay until retention passes them.
