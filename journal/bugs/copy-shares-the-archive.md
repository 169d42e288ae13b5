# A copy of a cluster deleted the original's archived events

**Fixed.** Each start of the whole cluster begins an [era](../archive-eras.md), which is in every object's name. A cluster deletes only its present era's objects, until an operator claims the rest.

**How it showed.** An independent review started a copy of the data directories with the same `--archive`, as in a drill. It deleted packs that the original's disks had given up.

**Cause.** The copy has the cluster's id, and so its folders. Each of the two deleted every object whose number it had used up and that its own map didn't name. A trim or a shorter retention in the copy also removed older packs, and mending or a restore could take the copy's packs for the original's.

**Tests.** `TestACopyOfAClusterDeletesNothingFromTheOriginalsArchive`, which reproduced it, and the others in `lab/sim/stories/archive_copy_test.go`.
