# A restarted node said that it waited for other nodes, and named none

**How it showed.** An independent tester restarted a node on a full disk. It logged "waiting to hear from  before it takes part", and advised starting any node that was down.

**Cause.** The restart check also waits for the node's own write of its term, and the message knew only of waits for others.

**Fix.** If nobody else is awaited, the node says that it waits for its own disk. It cost nothing.

**Test.** `TestARestartedNodeThatWaitsOnlyForItsOwnDiskSaysSo`.
