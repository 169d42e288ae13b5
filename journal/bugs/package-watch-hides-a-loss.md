# A package's watch never reported lost records

**How it showed.** An independent test of the packages damaged every copy of an event. A watch that reached it yielded PROGRESS for ever.

**Cause.** DATA_LOSS was final only with a trailer that a watch's error lacks, so the watch called again.

**Fix.** It ends with a `RefusedError` of that code, and so do lists of instances and waits for a lock, as in Go.

**Cost.** None.

**Test.** `TestPackages`, "awkward node".
