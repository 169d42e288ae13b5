# A stand-in's few records kept all of its trimmed files, so `--max-bytes` capped nothing

An independent review found this in the fix for [bytes that were no history](every-byte-was-history.md). A Store with a limit of 64 KiB wrote 400 KB of its own shard, and 200 empty events of a shard that it stood in for. It never got down to one and a half times its limit.

**Cause.** A file goes only when all of its records may. The node no longer moves the horizon of a shard that it doesn't keep, so one such record held a whole file until the homes had it, or trimmed it.
The rewrite didn't help, since it took trimmed history for something that would soon go by itself. So the log grew at the node's full rate for as long as it stood in.

**Fix.** Trimmed history is waste too, in a file that has no other history and has records of such a shard. `TestAStandInsRecordsKeepNoTrimmedHistoryOnTheDisk` shows it.

**Cost.** A stand-in at its limit reads each file once more, and writes the other shards' records in it again.
