# An independent review of damaged files on a full disk, old boots' answers, and moves during a revocation

**Found and fixed.** [A revocation gave no time to a new writer that had just come back](../bugs/revocation-confirmed-too-soon.md). That was staged with a scripted node, and not with real ones.

**What held.** 24 random runs of the real Store, with failed reads on a disk too low for repair, lost nothing. With [the exception for room](../bugs/damaged-file-went-for-room.md) put back, the same test lost records.
A nearly full Store with one damaged file got its room back as other files expired, and took its repair, with or without a restart. The tests of full and damaged disks passed on real nodes.
The four changes under review each have a test that fails with the fix undone.

**Doubt.** A revocation goes by the client's routes, which hear late of a handover. If the new writer and a follower then begin to refuse connections, the client may not know that they share a shard. That was read, and [staged and fixed later](../bugs/revocation-went-by-old-routes.md).

**Changed tests.** `TestADamagedFileOutlastsItsOwnOlderRecordsUntilItIsRepaired` is stricter: it has its old case and a second. No other was changed.
