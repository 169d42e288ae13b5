# With every checkpoint lost, the events that only the archive had were given up

**Found by** an independent test of backups and restores.

**How it showed.** Under `--local`, after some expiry and enough restarts, three checkpoints were damaged. Status said that every copy of the evicted history was gone, and `accept-loss` gave up 100 of 100 events that the archive had.

**Cause.** A state was [remade](lost-checkpoints-lose-records-before-a-purge.md) only from where the map had the epochs, and only disks can give those back.

**Fix.** The archive has only committed records, so they need no epochs. Once the map's reach back to the evicted offset, the remake begins at the horizon (`Shard.ForgottenTo`). To take the archive's snapshot for a checkpoint would need no operator, but it lacks the registry and the remembered writes.

**Cost.** Such a shard stays down for as long as its archived records can't be read. `accept-loss` doesn't offer to give them up.

**Test.** `TestEvictedEventsFromBeforeAPurgeOutlastEveryCheckpoint`.
