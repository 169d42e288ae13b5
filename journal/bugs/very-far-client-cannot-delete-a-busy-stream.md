# A caller whose round trip is over 1.6 s can't delete a busy stream

**Open.** Rank 368: A caller whose round trip is over 1.6 s can't delete a stream that is appended to as often. The call times out. Delete from nearer, or stop the producers.

**How it showed.** It is what is left of [the same bug at 0.4 s](far-client-cannot-delete-a-stream.md).

**Cause.** A deletion may erase only what its caller has seen, and that is a round trip old when it arrives. So it succeeds only if no append is taken for a round trip, and appends wait 2 s at most.

**Why only the limit can move.** The writer can't tell a far caller's attempt from one that a proxy has held, so it must refuse both once a later append is stored. Either it holds appends back for that caller's whole round trip, or the caller fails. So any bound on the producers' wait is a bound on the distance.

**What was weighed.** Attempts that overlap are each as old. A longer pause only moves the line, and lets one slow caller stop a stream's producers for as long. Trusting the attempt [erased acknowledged events](late-delete-erases-later-events.md).

**Test.** `TestAVeryFarCallerIsGivenWay` is expected to fail.

**Found by** a review of the fix for far clients.
