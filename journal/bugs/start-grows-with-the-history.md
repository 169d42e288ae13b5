# A node's restart and its memory grow with the history that it retains

**Fixed.** The log now holds only the last minutes. Older records move into [packs](../packs.md), which one manifest lists, so a start opens none of them.

**How it shows.** With the 50,000 log files of [a day of Harborline's load](../measurements/limits.md#a-day-of-history), an idle node took 17 s to restart, and 2 GB. Promise 54 has the cost of a restart grow with the live keys alone. Renewals add nothing to it, and `--retention` bounds it.

**Cause.** A start read the index beside every log file, and kept a catalog of them all in memory.

**Test.** `TestAStartDoesNotReadTheIndexOfEveryFile`.
