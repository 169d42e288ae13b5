# A command that reached two histories left the superseded nodes running

**Fixed.** A command now waits for [its exchanges of notices](../notices-of-histories.md) before it closes its client.

**How it showed.** An independent test recovered a cluster with TLS from one node that was cut off from the other two. `tideline status` then listed both histories 20 times, and stopped nothing. The superseded side acknowledged 9 of 20 calls of `tideline append` with a revoked token. A watch did stop it.

**Cause.** An exchange takes four connections, one after another, and closing the client ends it. Most commands are over before that.

**Cost.** Only a command that has met two histories waits. That lasts 5 s if a node stops during the exchange. Go's `Close` still doesn't wait, and a command that has had its answer from one side doesn't look for the other.

**Test.** `TestACommandThatEndsAtOnceStopsTheEarlierHistory`. Its first form failed before the fix, and also 2 runs of 30 after it, while nodes were starting. A second form waited for them, and passed without the fix on quiet cores. The present one delays each connection by 200 ms, so that the exchange outlasts the command's own work on any machine. A real partition confirmed the fix too.
