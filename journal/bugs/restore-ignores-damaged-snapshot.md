# A restore passed over a damaged snapshot, and dropped a namespace

**Fixed.** A shard whose newest snapshot can't be read has a loss. So `restore` refuses and names the object, and `backup --from-archive` saves the rest. A node also reads back each snapshot that it saves.

**How it showed.** An independent test of the archive flipped a bit in the only snapshot since a namespace was set to keep its events for ever. The restore exited 0 without the namespace.

**Cause.** It took the next older snapshot, and told nobody.

**Cost.** One download of each snapshot.

**Tests.** `TestARestoreNoticesThatTheNewestSnapshotIsDamaged`.
