# Idle watches since a time shut out their token's large reads

**How it showed.** An independent test of the fixes found it. Past 3,277 such watches over gRPC or HTTP, more were refused, and so were marks, lists and large reads. a2e46cfa did not have it.

**Cause.** [Calls to every shard are charged](calls-to-every-shard-are-not-charged.md) until the call ends, and a watch's search for its start is one.

**Fix.** A search gives its room back.

**Test.** `TestAWatchSinceATimeKeepsNoRoomForItsSearch`.
