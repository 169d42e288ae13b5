# A damaged sidecar counted as lost records, and two of them stopped every shard

**How it showed.** An independent review of [the fix for two damaged disks](damaged-tail-on-two-disks.md) killed three nodes, and flipped a bit in an old sidecar on two, or on one with another wiped. No shard served until `accept-loss`, which then recorded a loss that was none.

**Cause.** That fix took any finding under `log/` for a loss of records, even when the scan had just found every byte intact.

**Fix.** A finding is no such loss if the scan finds the whole file intact, and as long as it is known to have been (`storage/log.go`). With no sidecar to go by, a torn end or an empty file still counts as one.

**Tests.** `TestADamagedSidecarIsNoLossOfRecords` failed before. `TestRecordsThatGoWithTheirSidecarAreALoss` holds the other side.

**Cost.** None.
