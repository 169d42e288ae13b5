# A restore from the archive left a hole in a stream

**Fixed.** The snapshot before a thinned upload has the floors that thinned it. Where a stub lies above the known floors all the same, the backup gets a floor for its stream.

**How it showed.** An independent test of the operator's tools overran a quota between two uploads. The stream had 22 to 30, and came back as 1, 2, 3, 22 and so on.

**Cause.** The restore skipped the stub, and kept the earlier events by the snapshot's old floors.

**Cost.** None.

**Tests.** `TestARestoreLeavesNoHoleWhereAQuotaOvertookTheUploads`.
