# Setting or lowering `--max-bytes` deleted the newest events

**Fixed.** The limit gives up files and packs strictly in order of date, and splits what is too large for that.

**Found by** an independent test of removal, and then by the property test below.

**How it showed.** After a restart with a lower limit, quiet shards lost every event while a busy one kept 29 MB of older ones. After a first limit, appends were gone 6 s after their acknowledgement.

**Causes.**
- Only 256 packs of a shard were listed, and the other shards' packs made up the rest, however new.
- A file that cost too much was passed over for any later one, even the active file.
- All packs of one pass have one date, so they went shard by shard.
- The packer takes a backlog newest first, and dated each pass by the next log file. That had just been deleted, so the oldest records got the present time.

**Fix.** `storage/excess.go` stops at the first date that it can't afford, or has not listed in full. `split.go` and `rewrite` cut such a file or such packs into pieces. A pack's pieces are dated by their events' times, which thereby order only what had one date. A file remembers the number of its deleted successor, and a pack is no newer than the one that follows it.

A second independent test broke that twice. Each shard's last event got the pass's date, so an old burst outlasted a newer trickle: the date now goes with the last event of any shard. And without room to split, whole shards went again: the limit now [waits](limit-needs-room-to-split.md).

**Rejected.** Ordering everything by events' times: one wrong clock would spare a shard for good. Raising floors to a point inside a file: its cost could only be guessed, and no room would be freed.

**Cost.** After a limit is set or lowered, up to one pass of packs, about 1 GiB, is written again once, and nothing is dropped meanwhile. To split a log file takes as much free room as the file, 64 MiB at most. An Excess leaves a thirty-second more of the limit than it did.

**Test.** `TestTheLimitDropsNothingWhileSomethingMuchOlderStays`, over seeded layouts of files, packs and repairs, `TestTheLimitDropsAnOldBurstBeforeANewerTrickle` and `TestTheLimitWaitsForRoomRatherThanEmptyAShard`.

**A failure of the property test.** One seed stuck in a fifth of its runs under the race detector. It had restarted in the middle of a pass and without a packer, which no real node does, so the pass's second copies stayed. Such a restart now keeps its packer. 640 runs then passed.
