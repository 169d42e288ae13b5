# A late put of a new key undid an acknowledged deletion

**Fixed.** A write with revision 0 also says how far its client had seen the shard, which the writer holds against the deletions that it remembers. The packages, and other gRPC and HTTP callers, give `seen`. [A late request undoes nothing](../late-requests.md) has the design.

**How it showed.** An independent test of the registry found it. `kv put --if-revision 0` ended as unknown. The key was put and deleted. The first put then arrived, and the key was back.

**Cause.** Every absence has revision 0, and a write with a revision had no other bound. The packages sent 0 for every new key.

**Cost.** Creating a key takes a second round trip if it may have been deleted since the client last heard from the shard. The packages begin each call from 0, so they pay that in any shard that has forgotten a deletion.

**Test.** `TestGoSaysWhatItHasSeenWheneverItReplacesOrDestroys`, `TestALateCallUndoesNothing`, and "late and lost writes" in `TestPackages`.
