# A node's restart and its memory grow with the history that it retains

**Open.** Rank 350: A node's restart and memory grow with its history: 17 s and 2 GB after a day (the default retention) of Harborline's load. Shorten `--retention`.

**How it shows.** With the 50,000 log files of [a day of Harborline's load](../measurements/limits.md#a-day-of-history), an idle node took 17 s to restart, and 2 GB. Promise 54 has the cost of a restart grow with the live keys alone. Renewals add nothing to it, and `--retention` bounds it.

**Cause.** A start reads the index beside every log file, and keeps a catalog of them all in memory.

**What was tried.** Nothing. [Searches](searches-of-a-long-history.md) now skip whole groups of files. A start would need such a summary of which records each group holds.

**Test.** `TestAStartDoesNotReadTheIndexOfEveryFile` is expected to fail.
