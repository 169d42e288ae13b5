# A late eviction gave one lock two holders

**Fixed.** `EvictInstance` takes an `incarnation`, and wants it for a name that was taken with `if_absent`, a place in a lock's queue, or a group's member. `DrainInstance` takes `seen`.

**How it showed.** An independent test of the registry found it. An eviction of a dead holder was given up over HTTP, and repeated. A second holder took the name. The first call then evicted that one, and a third ran beside it.

**Cause.** The request could not name an incarnation, so the node ended whichever was live when it arrived. A late drain had the same fault.

**Cost.** A program that evicts such an instance over gRPC or HTTP must now name its incarnation.

**Test.** `TestALateCallUndoesNothing`.
