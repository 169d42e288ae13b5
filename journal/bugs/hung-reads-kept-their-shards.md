# A disk whose reads hung kept its shards, and status listed no problem

**How it showed.** An independent tester found it. Reads of one node's log files blocked, while its syncs worked. Reads and conditional appends of its shards timed out for as long as that lasted, and `status --check` passed.

**Cause.** Only a slow sync made a disk stuck, and a node asks its peers only once its own read has returned.

**Fix.** So does a read that has taken over 3 s.

**Test.** `TestShardsLeaveADiskWhoseReadsHang` (slow). With the tester's script every read and append now succeeds.

**Cost.** A disk that is only that slow to read loses its shards too. A read that has hung still waits for its deadline.
