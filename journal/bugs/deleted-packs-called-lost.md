# Full disks and a restart were reported as lost records

**Fixed.** A pack that goes while there is no room for a manifest leaves a tombstone.

**Found by** an independent test of the core.

**How it showed.** Another program filled the disks just after a pass of the packer. After a clean stop and a start, shards stayed down until `accept-loss`, with every event there.

**Cause.** To make room, the keeper deleted packs that the saved manifest still listed. The next start took them for lost.

**Fix.** It renames such a pack to `packs/gone-NAME` and empties it, which takes no room (`storage/packgone.go`). If even that fails, the pack stays.

**Cost.** Two syncs of directories for each such round. After a rollback, 0.5.0 ignores tombstones, and reports the damage that it always did.

**Test.** `TestPacksThatGoWithoutRoomForAManifestAreNoLoss`.
