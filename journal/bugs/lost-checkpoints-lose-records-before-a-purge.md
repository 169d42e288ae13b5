# With every checkpoint lost, the events from before the last purge were given up

**Found by** the fix of [the simpler case](lost-checkpoints-lose-sound-records.md).

**How it showed.** One stream was deleted and purged, and every checkpoint was then lost. `accept-loss` gave up all events from before the deletion, in every stream of the shard, though three logs had them.

**Cause.** A state can't be replayed from purged records, and the map had one kind of loss for both the state and the records.

**Fix.** The events need only the trims. So the operator now gives up the state (`Shard.StateLostTo`), and the writer makes another from all the records that are left (`shardmap/remake.go`). That is a fork, as before. The range that status names is only what retention has removed, or else the first purged record. A trim's record used to go at the default namespace's floor. It now stays until its own namespace's has passed it too, so a disk that still has trimmed events never shows them.

It still takes an operator, since a purged event may have raised a fence.

**What no fix can reach.**

- Trims whose records an earlier release has removed. Take a log with a trim whose events are not purged yet, and one with a registration at that offset. Once the default retention has passed, the disks are the same, and the events must be hidden in one and shown in the other. So the upgrade notes that floor (`Shard.TrimsFrom`), and older events are given up.
- The keys and fences of purged events.

Epochs are still recalled only [as far as three disks agree](lost-checkpoints-lose-sound-records.md).

**Cost.** A trim's record stays longer. The shard is down while its writer reads the retained log. It needs a finished upgrade.

**Tests.** `TestEventsFromBeforeAPurgeOutlastEveryCheckpoint`, `TestEventsBetweenPurgesOutlastEveryCheckpoint`, and `TestATrimOutlastsEveryCheckpointAndTheDefaultRetention`, which catches the mutant N1t.
