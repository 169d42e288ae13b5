# Records that only the page cache had counted as a copy, and the scrub never reached the device.

**How it showed.** A sync failed on two followers. Started again, they reported the records as held, and the append was acknowledged. A power cut and one lost disk then lost it. Likewise, a bit that flipped under a cached file was never found.

**Cause.** When Linux fails to write a page, it fails one sync, marks the page clean and keeps it. The next process synced the file, which succeeded, and read the cache. The scrub read the cache too, and so kept its files there. It didn't read the Raft log at all.

**Fix.** Every scan of a log file, and the scrub of log files, sidecars, checkpoints and the identity, use direct reads (`device.go`). Those also pass the pages of a mapped file, which can't be dropped. Where a file system has no direct reads, and for each file that Pebble opens, the cached pages are dropped first. The scrub opens the Raft log a second time, for reading, and has it written again from memory if it differs. A failed write is noted before the file's lock is released, so no sidecar can list its batch.

**Tests.** `TestWhatFailedToSyncIsNoCopy` and `TestTheScrubReadsTheDevice`, on ext4 over a loop device (`make test-slow`, as root). `TestTheScrubRebuildsADamagedRaftLog`.

**Cost.** A small log is now really read, at up to 50 MiB/s for a fifth of the time, as a large one always was, and an append can wait for one such read of its file. A start after a crash reads its last files, about 64 MiB, from the device. The Raft log's scrub proves nothing if a save comes while it reads, and waits for the next pass. Caches below the file system are still believed.
