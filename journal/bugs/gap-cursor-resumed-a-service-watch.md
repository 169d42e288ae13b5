# A service's watch took the resume cursor of a stream's read, and gave no snapshot

**How it showed.** An independent tester of the clients found it. The watch said that nothing was missed, though an instance was live.

**Cause.** `GapError.Resume` was a cursor of no source, which any watch takes.

**Fix.** It is a cursor of the log, like a page's, so a watch of a service or a prefix refuses it.

**Cost.** None.

**Test.** `TestATrimmedReadSaysWhereHistoryBegins` checks it.
