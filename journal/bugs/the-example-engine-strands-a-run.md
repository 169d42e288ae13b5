# The example engine stranded a run, and the manual's handler revived a deleted stream

**Fixed.** An independent test of daily use found both.

**The engine** took a history whose "started" had aged out for one that had not begun. So a run that waited for longer than the retention never ended, with no lag and no line in the log. A history with a step or a timer and no start now ends as "failed", since a signal may have aged out too. Any other event without a start is logged. The manual says that the retention must exceed a run.

**The handler** in docs/workflows.md got a stream's deletion, read an empty history, and set its timer again. Both snippets now return on an empty history.

**Tests.** `TestTheExampleEngineFailsARunWhoseStartIsGone`, and `TestPackages/others/python/the_manual's_timer`, which runs the snippet as the page has it.
