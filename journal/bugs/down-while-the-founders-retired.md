# A node that was down while the founders retired exited at every start

**How it showed.** An independent tester of [an earlier fix](another-cluster-at-retired-addresses.md) saw it by reading. Another cluster runs at the founders' addresses, which are still in `--join`. On real processes the node exited in 3 starts of 3, though its own cluster was calling it.

**Cause.** Its map still had the founders, so it took the first answers from their addresses for proof that its directory was the wrong one.

**Fix.** Another cluster at an address that the map knows counts only once every member has answered, and the node has been without an epoch store for 3 s. Members that have joined since call it in that time.

**Test.** `TestANodeThatWasDownWhileTheFoundersRetiredRejoins` (slow). On real processes the node now rejoins.

**Cost.** Another cluster's directory with the same addresses is refused 3 s later, and not while one of its members' addresses is silent. It serves nothing meanwhile. A node that hears only the other cluster, at every address that it knows, is just like such a directory, and still stops. It rejoins if it is started again in reach of its own.
