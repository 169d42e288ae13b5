# A caller with no token could still fill a node's memory, through gRPC calls that had ended.

**How it showed.** An independent review of the charge for unread errors opened health checks that fail at once, read nothing, and went on sending to them. Each held 250 KiB, and was charged 1 KiB. A connection may have 4,096. A call with 450 short headers held 60 KiB. A token needed only to give its watches no window: each that had ended held its last messages for nothing.

**Cause.** gRPC keeps a call, with its headers and buffers, until it has written the call's end, and takes in a window of data meanwhile. The guard's charges stopped when the handler did.

**Fix.** The guard follows each call's frames in both directions (`guard/streams.go`). From the end of a call until gRPC writes that end, it counts among the connection's unread answers. One that the caller resets counts until the writer has caught up.

**Tests.** `TestACallThatHasEndedIsChargedUntilItsEndIsWritten` and `TestAWatchThatHasEndedIsChargedUntilItIsRead`, in `guard`.

**Cost.** A lock and a look-up for each frame. A call that is reset stays charged until the connection's next write.
