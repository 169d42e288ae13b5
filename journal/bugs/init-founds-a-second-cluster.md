# `init` on wiped nodes founded a second cluster, though `--join` named the nodes of the first

**Found by** an independent check of every promise, on real nodes.

**How it showed.** Three nodes of six were wiped and cut off, and `init` on them exited 0.

**Cause.** With three founders, it gave the other addresses in `--join` half a second, and passed over those that were silent.

**Fix.** It waits for every one that `--lost` does not name, and refuses if one is in a cluster.

**Test.** `TestInitWaitsForASilentAddressInJoinUnlessItIsLost`. The script passes unchanged.

**Cost.** Founding a cluster before all of `--join` has started takes `--lost`.
