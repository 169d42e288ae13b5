# Eviction dropped events of which the archive had only stubs

**Found by** an independent test of recovery. After a `recover` that gave up a deletion, 48 acknowledged events were read back, and none once `--local` had passed. Status was clean.

**Cause.** The history that was given up had purged the archive, and the recovered map adopted the thinned packs. Or a disk that was put back uploaded its own stubs before [its refill](put-back-disk-keeps-its-purges.md). Eviction checked that the packs could be read, and not that they had what the disks had.

**Fix.** Below the last fork or branch, a stub or a hole that no floor or trim explains is looked for on every member (`history/whole.go`). An upload takes what they have. An eviction reads the packs that it has confirmed, and if a member has more, it stages those packs again with the records (`archive/refill.go`) and evicts in a later round. If a member is out of reach, the upload goes on and the eviction waits.

Two other ways were weighed:

- To upload nothing while a node awaits its refill can stop for good: a full disk refills nothing, and only eviction would give it room. It also trusts the node to know that it has such stubs.
- To cut the archive off and upload it again, as mending does, could replace an event that only the archive has by a disk's stub.

**Tests.** `TestEvictionKeepsEventsThatALostHistoryPurgedFromTheArchive` and the stories after it, and the mutants A2f and A2g.

**Cost.** None without a loss. After one, the older packs are read a second time before their eviction, and each page with such a stub or hole is read from every member. A namespace with a short retention leaves holes too, so there a member that is down holds up the eviction of those packs. Status reports that as a failing archive.

**What it doesn't cover.** [Until eviction, the archive lacks those events](archive-keeps-a-lost-purge-until-eviction.md).
