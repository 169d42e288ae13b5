# `--max-bytes` may drop nothing on a disk that has no room to split a file

**Open.** Rank 314: A new `--max-bytes` may need up to 100 MB of free room before it can drop anything, and the node then logs that. Free that much, or lower the limit further.

**Found by** an independent test of [the fix for the limit's order](limit-drops-the-newest-events.md).

**How it shows.** The oldest log file, or the oldest pass of packs, is too large to go whole, since less than three quarters of the limit would be left. The disk has no room for its pieces, so appends stay refused. For a log file that takes a limit under about 300 MB.

**What was tried.** Giving up whole packs emptied some shards, newest events included. Saved data comes first.

**What could be done.** Split a log file from its end, and shorten it after each piece.

**Test.** `TestTheLimitMakesRoomOnADiskThatCannotSplitAFile` is expected to fail.
