# An update or a saved cursor that its gRPC or HTTP caller has given up can undo a later one

**Fixed.** [A write says what it replaces](../writes-say-what-they-replace.md). An update or a saved cursor names a revision. Without one, an update is taken only as its incarnation's first, and a cursor only moves forwards. The rest of this entry is from before that.

**How it showed.** An independent tester of the registry found it. A node was frozen just as ten updates were sent to it. Their callers timed out, repeated them at another node, and then drained their instances there. The first node thawed, the old updates were stored, and those instances were no longer draining: from 0 to 30 of 100, on a busy machine. Saved cursors take the same way, but were not run.

**Cause.** It seems that the node had already taken the call when it froze, and passed it on when it thawed. With the calls sent 300 ms after the freeze, none of 300 was undone. The writer couldn't tell such a write from a new one: only a [registration](abandoned-registration.md) said how far its sender has seen the log.

**What was tried.** The first guess was that the thawed node served the call before it read the cancellation behind it. So for half a second after a pause, it held each such call for 100 ms. Four runs still had 2 to 11 of 100 undone, and that was not kept.

**Fixed in part.** Updates and saved cursors now give way as registrations do. The writer remembers the last change of each of its latest 1,024 names or more, and turns away an attempt whose sender had not seen it. The sender repeats it only if the call is still wanted (`registry/overwrites.go`).
`TestAnUpdateThatWasGivenUpDoesNotUndoALaterOne` and `TestASavedCursorThatWasGivenUpDoesNotUndoALaterOne` failed before, and `TestASavedCursorIsNotOvertakenForEver` guards it. The tester's script then had 0 of 200 undone, against 20 of 100 just before.

An independent tester of that fix found that one pause still undid up to 154 of 160, if the caller's connection carried other calls: the node sent the write again before it had read the cancellation. Registrations fared the same.
So for 2 s after a freeze, a node answers `UNAVAILABLE` to a registration without a key, an update or a saved cursor whose timeout is no longer than that freeze (`gateway/thaw.go`). `TestANodeThatThawsOverwritesNothingForACallThatMayHaveTimedOut` failed before, and four of the tester's cases then had 0 of 160.
At first that went for keyed registrations too, and another tester lost a lease of 1 s that was renewed by repeating one (`TestABriefFreezeTurnsAwayNoRepeatOfARegistration`). Sparing them all let one replace a later registration with another key, as a third tester found. So one is spared only if its TTL is under twice the freeze and 4 s (`TestABriefFreezeTurnsAwayAKeyedRegistrationWhoseLeaseCanWait`). A series of freezes counts as one, since a fourth tester lost four leases at a node that kept pausing (`TestASeriesOfBriefFreezesTurnsAwayNoHolderForLong`).
The first tester also saw, by reading, that a save which a close had dropped would overtake all others until the log had grown past it. The writer now forgets it (`TestASaveThatWasDroppedOvertakesNobody`).

**Cost.** Fresh calls with such a timeout are turned away there too. A write may take one more round trip if another client or node has just written that name, and those that contend for one name go one at a time: 25 clients saved one cursor 1,354 times in 8 s, against 50,890, and one [waited for over 5 s](contested-name-holds-up-a-gateway.md).

**What is left.** If the network holds a request up, or a freeze holds one whose timeout the node was not told, and the close behind it is lost or late, the node has just what it would from a new call, which must succeed. So no fix is possible in the cluster, as for a registration. Only a key or a condition from the caller could tell them apart, and these calls take neither.

**Test.** `TestAnUpdateWhoseCallerLeftUnseenDoesNotUndoALaterOne`.
