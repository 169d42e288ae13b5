# A late registration ended a live lease and undid a later drain

**Fixed.** The writer compares the revision, and spares only a producer's own registration that nobody has updated. Go sends the bound with `Replaces` too, and the packages send `seen`.

**How it showed.** An independent test of the registry found it. A second `tideline register` of a live name ended as unknown. The live instance was drained. The registration then arrived, and replaced it.

**Cause.** The writer compared what the client had seen with the incarnation, and so missed updates. The simulator's checker did the same. A registration with `Replaces`, and every one from the two packages, had no bound at all.

**Cost.** One more round trip, if the instance has been updated since the client last heard from the shard.

**Test.** `TestALateWriteDestroysNothingThatCameAfterItsCall`, `TestALateCallUndoesNothing`, and "late and lost writes" in `TestPackages`.
