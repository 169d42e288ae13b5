# After a restore, a consumer was not told that its stream had been deleted

**Found by** an independent test of the operator's tools.

**How it showed.** A saved cursor between a stream's last event and its deletion went on with the new stream's events.

**Cause.** A backup left out the deletion, and did not count that as a removed record.

**Fix.** It does, so the cursor says resync first.

**Test.** `TestARestoredCursorIsToldOfADeletionAfterIt`.

**Cost.** So does any cursor of that shard which is behind the deletion.
