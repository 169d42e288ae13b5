# `tideline append` stored half a batch, or half a line, on Ctrl-C or a read error

**How it showed.** An independent tester of the clients found it. With Ctrl-C on `producer | tideline append s --batch`, the lines written so far were stored as the batch in 6 of 40 runs. Without `--batch`, `pay 1000` was stored as `pay 1` in 5 of 40, and in 5 of 5 when standard input was a socket that was reset.

**Cause.** Any end of the input passed for its proper end. Ctrl-C ends the producer too, and the pipe could say so before the command had seen its own signal. And the scanner gave what it had as a last line after any error.

**Fix.** The end of the input waits 50 ms for an interrupt, and is an error if one comes. A line without a newline is dropped after an error. The same runs gave 0 of 40, 0 of 40 and 0 of 5.

**Cost.** A batch from standard input, and a last line without a newline, are sent 50 ms later, and the command ends no sooner than 50 ms after its input. A producer that dies alone, or over 50 ms before the command gets its signal, still looks like one that has finished: a pipe doesn't say which.

**Tests.** `TestAnInputThatEndsJustAheadOfAnInterruptIsNotWhole` and `TestALineThatAReadErrorCutShortIsNotAppended`.
