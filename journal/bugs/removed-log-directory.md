# A node did not notice that `log/` was gone

**How it showed.** An independent review of [the fix for two damaged disks](damaged-tail-on-two-disks.md) removed `log/` on the only two nodes that had some acknowledged events. Status passed, reads left those events out, and new appends got their offsets.

**Cause.** A start made the directory again, with no finding.

**Fix.** For a member, a missing `log/` is a loss of records. So is one that has been emptied, which an empty file in it shows (`storage/marker.go`). A log file that is removed with its sidecar, or before it has one, is still not noticed at a start: that disk is like an old copy.
We checked that on real processes, after a kill and after a clean stop. While the only other copy was down, the shards gave no answer. Afterwards every event was there, and repair had restored the node's own copy.

**Tests.** `TestRecordsThatGoWithTheirSidecarAreALoss` failed before, in both cases. `TestALogFromBeforeItsMarkersIsNoLoss` is for older directories.

**Changed tests.** `TestLosingEveryCopyIsReportedUntilAccepted` accepted as soon as one loss was reported. That was the only one while open epochs ended in silence. It now demands each shard's open epoch as well as the event, and then accepts once.
The storage tests' list of a directory's files leaves out the marker, since three wait for `log/` to hold nothing else.

**Cost.** Two empty files in the data directory.
