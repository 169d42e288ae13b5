# A replaced disk's `--max-bytes` can drop events out of order if its peers have larger files

**Open.** Rank 110: If a node with `--max-bytes` gets a new disk while its peers have no limit or a far larger one, it can drop events while up to 64 MiB of older ones stay. Give all nodes the same limit.

**Found by** an independent test of [the fix for repair's dates](repair-gave-wrong-dates.md). Of 1,200 events, number 788 was gone while 218 older ones stayed.

**Cause.** By reading: a peer tells a record's age only by its log file, so all that it copies from one file gets one date.

**What could be done.** Date a record inside its file by its event's time, as the pieces of a pack are. It was not tried.

**Test.** `TestTheAgesInALargeFileDiffer` is expected to fail.
