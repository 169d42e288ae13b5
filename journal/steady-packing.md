# Packing keeps pace with the log, and stands still during a failover

[A later entry](cheap-packing.md) made packing cheaper, and overrules what this one says of gathering.

**Problem.** With packing on, a silent node cost 208 to 481 ms, and without it 133 to 140 ([the measurement](measurements/failover-with-packs-and-socket-threads.md)).

A pass began at 1 GiB of backlog, on all nodes within a few seconds of each other, and worked half of the time until it was done. At that share one goroutine packed 146,000 records a second, which is about what the busiest node takes. So that node could fall behind, and then stopped resting. Sorting and verifying a pack had no rests at all, and kept one of Go's processors for 10 to 20 ms. After the pass, the janitor freed sixteen files at 400 MB/s.

**What changed.**

- After each shard, the packer works out the share of the time that lets it go 1.1 times as fast as the log grows. A backlog beyond one pass raises that, up to nine tenths.
- It rests after every half millisecond, also while it sorts, verifies and reads back. It sends 256 KiB to the device at a time.
- Packed files are deleted one in 0.8 s, unless the log has grown beyond three passes.
- The node calls `GiveWay` when a partner is overdue or stopping, and at each change of epoch. Packing, indexing and those deletions then stop for 300 ms. That may take a third of all time at most, so a cluster in constant trouble still packs.

**Not done.**

- *A lower priority for the packer's thread.* Go's collector must stop every thread, so one that the kernel keeps waiting would stall the node.
- *Cheaper gathering.* `BenchmarkPacking` gives 0.33 core a node, of which a third is one `pread` for each record. Reading each file in order, once for every eighth of the shards, was estimated to save a fifth of the total, for 128 MB of memory.
- *Staggering the nodes.* Once a pass fills the time until the next, there is nothing to stagger.

**Measured.** `workloads/silent.json` with 34 s of warm-up, 12 s of load and the fault at 9 s, at 96717ba, on one 32-thread virtual machine. Packing was put off with a `packAtBytes` of 2^50. The builds ran in turn, three times each.

| | without packing | with |
| --- | --- | --- |
| CPU that the host withheld, s | 1,853, 1,552, 94 | 1,162, 319, 67 |
| calm p50, ms | 37,093, 22,938, 9.9 | 16,769, 16.7, 11.2 |
| calm p99, ms | failed, failed, 27 | 22,954, 75, 46 |
| the silent node's longest wait, ms | failed, failed, 164 | 24,713, 221, 138 |
| cores of five nodes | 4.9, 4.6, 9.8 | 5.4, 11.3, 10.9 |

The host starved the first four runs, so only the last pair says anything. There packing took 0.23 core a node, and the failover was no longer. **The calm p99 was 1.7 times, so the aim of 1.15 is not shown.** The changes were not measured apart. The first run without packing also reported 8 violations, whose details the command did not print.
