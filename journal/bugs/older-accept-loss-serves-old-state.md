# The older release's `accept-loss`, in the middle of an upgrade, leaves old state served as sure

While any node ran a2e46cfa, that release's `accept-loss` could have it accept a loss. Values, fences and groups that went back were then served as sure.

**Found by** a review of [the refusal before cluster version 3](accept-loss-in-mid-upgrade-serves-old-state.md).

**Cause.** The older node proposes the loss, and the map has no doubts before version 3.

**Why newer nodes can't stop it.** In the test, the command, the voters and the shard's replicas all run the older release. That node asks no other before it gives up the end of an epoch, so the one newer node has no say. It can't keep a doubt in the map either, since every node must apply an entry alike.
Two partial covers were weighed, and not built. A newer writer could refuse to fork, but an older one would not. `upgrade finish` could put every shard that has ever forked in doubt, but that would stop the locks of clusters whose loss is long past, and the old state would have been served by then.

**Fix.** There is no such middle any more: a node [stops beside that release](../oldest-release.md), and serves only at cluster version 3 or later, where the map notes a doubt whoever proposes the loss. A cluster that runs only a2e46cfa has the bug as before.

**Test.** `TestANodeStopsBesideAReleaseThatIsTooOld` takes the place of the script, which needed both releases to run side by side.
