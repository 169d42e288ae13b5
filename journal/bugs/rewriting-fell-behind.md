# A log could grow without end under `--max-bytes`, when rewriting its trimmed files fell behind the appends

**How it showed.** An independent review of [that rewriting](limit-leaves-too-little.md) ran the real Store on a busy machine, with a quiet shard in every file and a busy one that was trimmed at once. After 5 s at 39 MiB/s, a log with a limit of 4 MiB had 30 times that. With 64 MiB at 151 MiB/s it had six times.

**Cause.** Each rewrite freed one file, and cost four syncs, a slow deletion, and as long a rest.

**Fix.** While little is left of its files, a rewrite takes the next trimmed ones too, until it has read 256 MiB. So it gets cheaper as the backlog grows. Both logs then ended within their limits, at 40 and 143 MiB/s.

**Test.** `TestABacklogOfTrimmedFilesIsGatheredManyAtATime`, in `storage`, failed before. It cuts the power before each write.

**Cost.** The janitor's other chores wait for that much reading. Three or more files are deleted at once, which holds up syncs for a moment. Appends that are faster than half of the disk's reading would still outrun it.
