# Appends that waited for a dead shard could take their token's room, and fail its renewals

**How it showed.** With a gateway in memory, enough pipelines, or single calls, sent appends for a silent shard at once. Twenty seconds later, which is two default TTLs, a message of 1,000 renewals for another shard still ended its call or its connection.

**Cause.** All appends are let in until a shard [counts as stalled](brief-stall-refuses-a-pipeline.md), after 500 ms. They keep their bytes until their deadline, and could have all that the token has for requests. A message of over 32 KiB needs some of those.

**Fix.** Appends leave a sixteenth of those bytes to other requests (`newRequestHold` in `guard/account.go`). That is 32 MiB by default.

**Test.** `TestAppendsThatADeadShardHoldsLeaveRoomForRenewals` failed before, in both ways.

**Cost.** A token's appends at a node are refused at 480 MiB, where it was 512. A single call that is half sent, or an HTTP body that has yet to be decoded, is not known to be an append, and can still use the rest for that time.
