# `recover` on an old disk began a second history, though `--join` named the nodes of the sound cluster

**Found by** an independent check of every promise, on real nodes.

**How it showed.** A node came back on a disk from before two members had joined, and was cut off from them. `recover` exited 0 while they served.

**Cause.** The command asked only the members of the old map, and `--addr`.

**Fix.** It asks every address in any `--join` list too, and refuses if one has a leader, or is silent and not in `--lost`. If no list names a newer member, [nothing can tell](rebuild-beside-a-sound-store.md).

**Test.** `TestRecoverRefusesBesideASilentAddressInJoinUnlessItIsLost`. The script passes unchanged.

**Cost.** A retired address that is still in `--join` must be named in `--lost`.
