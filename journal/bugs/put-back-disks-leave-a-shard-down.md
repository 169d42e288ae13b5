# Disks that are put back can leave a shard down, with no loss to accept

**Open.** Rank 301: After a `recover`, a shard of which no survivor had a copy stays down if its disks are put back and had purged a trim or a deletion that the recovered map knows nothing of. `accept-loss` lists nothing. The other events are still on those disks. With empty disks the shard serves after `accept-loss`, but without any of them, so keep a copy of the old ones.

**Found by** an independent test of recovery, on five nodes that were recovered from one. The release before has it too.

**Cause.** The disks' checkpoints are of the history that was given up, and are not used. The replay meets a stub and wants a checkpoint, which no member has. `takeFetched` (`shardlog/catchup.go`) notes that as a loss only below `ReplayFrom`, which the stale map never raised.

**What was tried.** To note the loss at any stub, once no member has a checkpoint. With two purged events the story passed. But each `accept-loss` gave up one offset, and with a hundred the shard was still down after thirty. `giveUpState` covers only what the map knows to be purged, which here is nothing. Nor does the confirmation ask whether a member has that record whole, so it could give up an event that a [refill](put-back-disk-keeps-its-purges.md) was about to bring.

**What could be done.** Let a loss carry how far the state is given up, which changes a command of the map, and note it only once every member has been asked for the records.
