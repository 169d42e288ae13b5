# `--max-bytes` can leave less than three quarters of the limit, when another node trims some of the same files

**Open.**

**How it shows.** [Promise 18](../docs/promises.md) says that the limit leaves three quarters of itself. Another node keeps trimming a busy shard, whose files here also hold a quiet one. With a limit of 256 KiB and 150 kB of history in all, the quiet shard loses 79 of its 100 records. The guarantees have always made this exception.

**Cause.** The log drops whole files. Without the exception [it grew to 441% of its limit](repair-and-room.md).

**What was tried.** We took the exception out, and rewrote any file of which a quarter is trimmed while the log is over its limit. The test then passed.
But every file that was ever written leaves a small one, for the whole retention: 625 after 10 MB of appends, in a log that should have 16. And the limit then holds only while rewriting keeps up with the appends. Small files would have to be merged too, which was not built.

**Test.** `TestTheLimitLeavesMostOfItselfThoughAnotherNodeTrims`, in `storage`, is expected to fail.
