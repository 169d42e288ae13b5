# A `--max-bytes` that was first given after a repair deleted newer events, and kept the oldest

**How it showed.** An independent tester of the operator's tools found it. A disk was replaced in a cluster with no limit, and that node was then restarted with `--max-bytes 100MiB`. Of 14,396 old events 14,390 were kept, and 11,000 newer ones were deleted in their place. Promise 18 says that the oldest go first.

**Cause.** Repair [asked for a gap's age](repaired-page-passes-for-new.md) only once some node had a limit. Until then each shard's last page was stored as new.

**Fix.** It always asks.

**Test.** `TestRecordsThatWereRepairedBeforeThereWasALimitDoNotOutlastNewerOnes` gave up 12 of the newer events before. With the tester's script all the old events now go first.

**Cost.** One more round trip for each gap that is repaired.
