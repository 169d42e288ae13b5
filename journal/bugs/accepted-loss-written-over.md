# After a restart, new events could be stored at offsets whose loss had been accepted

**How it showed.** A developer found it in a story, while fixing [another](damaged-tail-on-two-disks.md). The last record of an open epoch was damaged on all three disks, its loss was accepted, and all nodes crashed before the next checkpoint. The next append got that offset again, and its outcome was "unknown".

**Cause.** A recovery never ends an epoch below what the map knows to be committed, but an accepted loss didn't count as that. The disks also never forgot their damage while that epoch was open, since the gap was never filled.

**Fix.** It counts. A gap below that offset no longer keeps a disk marked as damaged.

**Test.** `TestAnAcceptedLossIsNeitherReportedAgainNorWrittenOverAfterARestart`. It was not staged on real processes.

**Cost.** None known.
