# A node died, or froze, with the program that read its log

**How it showed.** An independent tester of the operator's tools found it. The readers of three nodes' standard error went away. When one node was then killed, the other two logged that, and died of SIGPIPE. If the readers had only stalled, those two froze instead.

**Cause.** Go ends a program that writes to a broken standard error, and a node wrote its log within its turns.

**Fix.** `serve` takes the signal. A goroutine writes the log, and a node waits at most 10 ms for a line, and not at all behind one that is late.

**Test.** `TestANodeOutlivesTheReaderOfItsLog`. The tester's script passes, in both forms.

**Cost.** Beyond 4,096 waiting lines the rest are dropped, and a line then says how many. A crash loses those that wait.
An independent tester noticed that this line was plain text even under `--log-format json`. It is now JSON there (`TestALogInJSONSaysInJSONThatLinesWereDropped`).
