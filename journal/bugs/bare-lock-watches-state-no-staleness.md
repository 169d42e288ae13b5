# Go's `WatchLock` stated no staleness

**Fixed.** The method is deleted. `WatchLockState` gives the same queue with its staleness, and repeats it while the cluster can't be reached.

**How it showed.** An independent check of every promise found it. It was what was left of the same bug [over gRPC and HTTP](watch-lock-is-stale-in-silence.md) and [in the packages](packages-watched-lists-state-no-staleness.md): a program that followed an election kept its leader through an outage, with no sign.

**Cause.** It yielded a `[]Holder` and an error, and promised only changes, and silence in an outage.

**Options.** A sign could be in only three places, and each breaks the programs that it is meant to keep.

| where | what breaks |
| --- | --- |
| The error | Programs stop at the first, so they would no longer outlast an outage. |
| The slice | An empty one has no room. A new field in `Holder` makes one holder unequal to itself, which is how programs notice a new leader. |
| A repeat | It has no age, so it would pass a stale queue off as news. |

So the bug stayed open for as long as no release could break a program. A deleted method at least fails at compile time. `AwaitTurn`, its one caller here, acts only on a turn that has come or a contender that has gone. Both are final, so staleness can only delay them.

**Cost.** A program that calls `WatchLock` must call `WatchLockState`, read `Queue`, and expect repeats.

**Test.** `TestAGoWatchOfALockIsNotStaleInSilence`.
