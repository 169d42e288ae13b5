# A named watch joined an event to half a line that it had left in its file

**How it showed.** An independent tester of the clients found it. The file's disk filled in the middle of a line. After a restart the file had `orderorder-554-paid`, and no `order-554-paid`.

**Cause.** What a failed write had left stayed in the file, and the next run went on in that line.

**Fix.** A named watch takes back a write to a file that failed part way. On Linux, if the file ends in half a line anyway, as after a power cut, it begins a new one. The tester's run now has no line missing, and none that was not sent.

**Cost.** After a power cut the half line stays, on a line of its own.

**Test.** `TestANamedWatchJoinsNoEventToHalfALineInItsFile`.
