# Packing takes half the CPU, and adds a tenth to the usual p99

**Problem.** Packing is a busy node's steady state, and most of our runs were too short to reach it. In a review's run of 100 s at Harborline's load, five nodes took 1.7 more cores from the moment that it began, and the p99 went from 29–56 ms to 63–330. [Pacing it](steady-packing.md) had not made it cheap.

## Where it went

`perf` on five real nodes in the middle of a pass, on 14 cores of a busy machine, at a third of the load:

| | cores | |
| --- | --- | --- |
| the packer | 1.24 | `pread` 0.28, copies 0.15, comparing 0.09, and 0.12 in three small functions that were the first to touch a record |
| the log's appender | 0.66 | `fdatasync` 0.28 |
| checkpoints; the indexer | 0.16; 0.10 | Nearly half is in creating files, which is slow on ext4 without a journal |
| the scrub; the janitor; the collector | 0.07; 0.06; 0.09 | |

So the step is the packer's, and it is mostly waiting for memory. A cut is 7 MB, the packer sleeps after each half millisecond, and it walked over the records or their file about eleven times. It also made 20 MB of garbage a second, and the purger a new buffer for each round. Checkpoints and the scrub were left as they are, but for one copy in the scrub.

**The limit** (reasoned). A byte must be read from the log, put in order, checksummed, given to the kernel, read back and compared. That is five cold walks and a copy into fresh pages: about 1.5 s a GB here, or 0.05 core a node.

## What changed

1. **Records are gathered from mappings,** with a prefetch, and not by a `pread` each. A mapping now stays while its file is read a lot and is cached, where it used to be dropped every 4 s. The price is that a pass's gigabyte of page cache counts as resident.
2. **Each walk over a cut prefetches,** which takes an array of the pack's order in place of linked lists. The digest is made in the walk that groups the names.
3. **A pack is streamed to its file, and verified from the device.** It used to be built in memory, verified there, copied to the file, and compared with what the device had. Now the device's bytes are decoded and compared with the log's records, which proves as much.
4. **A cut that no removal reaches is not thinned.** That is seen while each page is still in the cache.
5. **After blocks that don't compress, up to seven go untried.** The format is the same.
6. **Buffers are kept** between packs, passes and purges, until they have been idle for 30 s. The purger reads a pack in pieces.

## Figures

On a quiet virtual machine with 32 cores, against 081f4184. The new build also had [recycled log files](recycled-log-files.md), and lacked the last of the buffers.

`BenchmarkPacking`, one run each, side by side: **0.338 core a node before, and 0.171 after.** Purging took 0.100 and 0.088.

`workloads/calm.json` with 8 s of warm-up and 78 s of load, in this order. Each p99 is the median of those of 4 s, with the worst in brackets. Passes begin at about 35 s, and purges and recycling at about 65.

| build | stolen cores | p99, 10 to 28 s | 40 to 60 s | 66 to 84 s | cores in those three | whole run: p50; p99; p99.9 |
| --- | --- | --- | --- | --- | --- | --- |
| old | **2.90** | 53 (58) | 96 (103) | 85 (197) | 9.4, 10.3, 10.8 | 29; 93; 153 |
| new | 0.15 | 30 (34) | 42 (62) | 34 (44) | 9.7, 10.4, 10.5 | 14.3; 39; 60 |
| new, with direct writes of packs and no zeros ahead | **1.10** | 29 (42) | 58 (64) | 50 (128) | 9.7, 10.6, 10.5 | 19; 74; 118 |
| old | 0.38 | 36 (43) | 46 (52) | 47 (105) | 9.8, 11.2, 10.8 | 18.1; 62; 99 |
| new | 0.06 | 26 (42) | 31 (87) | 28 (30) | 10.0, 10.5, 10.7 | 12.5; **242; 438** |

- In the steady state the usual p99 is 1.1 times that before packing. In the one good run of the old build it was 1.3 times, from a higher start.
- **The last run stalled twice,** for up to 0.6 s, at about 36 and 66 s. Those are the times at which passes begin. The other run of that build didn't, and the old build had lesser stalls at 72 to 80 s. We did not trace them, so they may be ours or the host's disk.
- Packing and purging add 0.7 to 0.8 core to five nodes, where they added 1.0 to 1.4. **That is not the small fraction that we aimed at.**
- That is two runs of each build, and one of the old ones was starved.

The steps were timed apart only on two cores of a machine so busy that everything took twice as long. Steps 1 and 2, with part of 5 and 6, took the packer from 35 s to 22 in a steady run of 140 s. All of them took it from 17 s to 7 in `BenchmarkPacking`. **The gain of each step by itself is not known.** One Store's garbage while it packs fell from 20–30 MB/s to 8–10, before the last buffers.

At a quarter of the load with `--pack-after 60s`, on 14 busy cores, the five packers took 1.05 cores before and 0.82 after, in one pair of runs. Packs were small there, and a fifth of the work was [writing them again](packs.md#other-choices). We did not count the bytes that each build packed meanwhile.

**The backlog.** `BenchmarkSteadyPacking` gives one Store a node's full share in real time. It ran for 620 s on those two busy cores, beside other tests. The backlog at the start of each pass was 1.1 to 1.7 GB for six minutes. It rose to 2.3 GB during two minutes in which others' work held the disk's p99 at 17 to 110 ms, and was back at 1.3 to 2.0 after that. The log and the packs together peaked at 4.3 GB in the second minute and in the last, and at 4.8 in between.

## What holds it at three times the limit

The profile is now flat. Writing is 36%, of which half is the kernel's; reading back and comparing 28%; gathering 20%; and sorting 7%.

- *Direct writes of packs* (91e85e69) showed no gain, in one starved run. They would also send every read of recent history to the device.
- *Checking only the blocks' checksums* when reading back might save a sixth. A fault in the encoder would then cost the only copy, on every node alike.
- *Entries that point into the mappings* would spare one walk. Any of the packer's code could then meet a file that is cut short.
