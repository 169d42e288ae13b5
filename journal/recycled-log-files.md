# A batch overwrites its file, and seldom lengthens it

**Problem.** A sync that lengthens a file also writes the inode, or commits the file system's journal, and its write takes fresh pages of memory. A review imitated recycled files by prewritten ones, and a sync took 0.45 ms in place of 0.9. [An early trial](storage.md#writing) had dropped recycling, since it seemed to write a third more bytes.

## The design

**A busy log recycles** (`storage/recycle.go`). A full file that is packed or has expired becomes a spare, and the next file begins in the newest spare. **Any other log writes zeros ahead** (`writeahead.go`): a batch of up to 64 KiB that lengthens its file brings room for sixteen more, and at least 64 KiB. Either way the file has a *tail* beyond its last batch, which the janitor cuts off once the file is closed.

| danger | answer |
| --- | --- |
| Old bytes pass for new. | The file gets a new name, and so a new salt, which is synced before the first write. The format is unchanged, since a scan always passed over whatever lacks the salt. |
| A tail passes for damage, or damage for the end. | A closed file is as it always was. After a crash, a tail is what a torn batch was, and a bad batch before a good one is damage. A bad *last* batch still can't be told from a torn one. |
| The cut destroys a last copy. | It waits while the disk has damage to mend. `salvage` gives no floors, and so cuts nothing. |
| A removed event stays. | A spare goes after `--pack-after`, and a recycled file is closed after as long. With the time in the log that is under three of those, and the promise is twelve. |
| They take room. | There are at most 20 spares, which is what a pass frees, and none unless the log has lately filled a file. They count towards `--max-bytes`. At that limit or on a tight disk they go at once, and the tail too. |
| A copy made with hard links is overwritten. | A file with a second name is not recycled. Nor is one that was found damaged. |
| A reader is late, and reads the new file. | Its record fails the checksum, and it asks again, as for any deleted file. |
| The node goes back to 0.4.0. | A spare's name ends in `.tmp`, which every release removes. We killed three nodes that had spares and tails: 0.4.0 gave all 20,000 events and found no damage, and so did the new build after it. |

**Rejected.**

- *Zeroing a spare first* makes erasure trivial, but writes the whole log once more.
- *Prewriting whole files* helps only in a busy node's first minute, and a small node would hold 64 MiB for nothing. The zeros ahead serve both.
- *`fallocate`* leaves unwritten extents, whose conversion costs what lengthening does.

## Figures

| | 081f4184 | now |
| --- | --- | --- |
| `BenchmarkLoneAppend`, quiet, on ext4 without a journal, µs | 330, 334, 380 | 255, 277, 303 |
| the same on ext4 with a journal, on a loop device of a busy machine, one run: µs; flushes; kB to the device | 2,486; 2.0; 17 | 701; 1.0; 5 |
| a batch's mean write and sync in [the runs of `calm.json`](cheap-packing.md#figures), with five nodes on one disk, ms | 1.83, and 3.4 when starved | 1.08, 1.00 |

The lone append gains only by the zeros. Most of each `calm.json` run came before the first spare, so **recycling's own share is not measured apart.** A run without the zeros gave 1.8 ms, but it was starved and had another change.

**The third more bytes were mostly bookkeeping.** Linux charges a process for the whole large folio that a small write dirties, but ext4 sends only the dirty blocks. Under `BenchmarkSteadyLoad` on the loop device, the process was charged 3.0 bytes for each byte of payload in place of 1.2, while the device took 694 MB in place of 688. So `/proc/PID/io`, and the bench's `disk_bytes_per_payload_byte`, now overstate. The zeros are real, though: a node whose batches are between about 4 and 64 KiB writes its log twice until it has spares. XFS was not measured.

**The index.** `Index.Add` grew each shard's slots step by step, which was 6% of a node's garbage. A file's index now begins with the room that the last one needed. One Store's garbage before packing fell from 5.9 to 3.7 MB/s, of which 2 were the sidecars' buffer, which is now kept too. The slots themselves aren't reused, since readers hold them without a lock.

## Tests

`recycle_test.go` cuts the power before every write, with batches of one size so that old ones lie just where new ones would. Each of eleven wrong versions failed at least one of its tests: the same salt, no sync of the name, no cut, no cut after a crash, a cut despite damage, spares that stay, spares beyond the limit, a recycled hard link, no zeros, a tail taken for damage, and a hole taken for the end. `FuzzScanOfARecycledFile` loses any pieces of an overwrite. The package's other tests now recycle too.

Five real nodes under `--max-bytes 384MiB --pack-after 8s` made 127 spares in 110 s, through three power cuts and one corrupted disk, and broke no promise.
