# An update or a saved cursor that its gRPC or HTTP caller has given up can undo a later one

**Open.**

**How it showed.** An independent tester of the registry found it. A node was frozen just as ten updates were sent to it. Their callers timed out, repeated them at another node, and then drained their instances there. The first node thawed, the old updates were stored, and those instances were no longer draining: from 0 to 30 of 100, on a busy machine. Saved cursors take the same way, but were not run.

**Cause.** It seems that the node had already taken the call when it froze, and passed it on when it thawed. With the calls sent 300 ms after the freeze, none of 300 was undone. The writer can't tell such a write from a new one: only a [registration](bug-abandoned-registration.md) says how far its sender has seen the log.

**What was tried.** The first guess was that the thawed node served the call before it read the cancellation behind it. So for half a second after a pause, it held each such call for 100 ms. Four runs still had 2 to 11 of 100 undone, and that was not kept.

**What is left to try.** Updates and saved cursors could give way as registrations do. The writer would then need to know the offset and the producer of each one's last change.

**Test.** `TestAnUpdateThatWasGivenUpDoesNotUndoALaterOne`, which is expected to fail.
