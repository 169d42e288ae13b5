# A node's files took more than their share of its descriptors, and it exited when it found none.

**How it showed.** With `ulimit -n 1024`, a few reads of old history stopped two nodes of three: "too many open files".

**Cause.** The Store kept up to 1,024 files open whatever the limit, and wide searches could open as many again. A create that failed for any reason but room counted as a failed disk, and a checkpoint that couldn't be opened as damage.

**Fix.** The files that are kept open, and those of the reads under way, each get an eighth of the limit. Every call of the Store or of Pebble that finds no descriptor first closes the files that are kept open, and then waits, as a write waits for room (`descriptors.go`).

**Tests.** `TestReadsKeepToAQuarterOfTheDescriptors`, `TestAStoreWaitsForDescriptors` and `TestAStoreStopsWhileItWaitsForADescriptor`. `TestHandlesAreBoundedAndOutliveEviction` now takes its bound from the limit.

**Cost.** Under a limit below 8,192, searches of old history open files more often, and read fewer at a time. A start that finds no descriptor still fails.
