# Founders without a `--zone` that are all wiped and cut off found a second cluster.

**Open.**

**How it shows.** In a story, the three nodes in `--join` have no zone, and the six others are in two named zones. Placement takes the three for a zone, and keeps one copy of each shard there. They lose their disks, and start again while they are cut off. They found an empty cluster, which answers reads and acknowledges writes.
Status advises `--join-only` beforehand, and reports the second cluster once the first can call it.

If no node has a zone, that is three bad disks at once, which the fault model has never covered. With two other zones it is the loss of one zone of three, which it does.

**Cause.** Nothing tells this from the first start of a cluster without zones.

**What was tried.** Founders [wait for a second, and take no part once a member has called](bug-wiped-founders.md), which leaves only those that are cut off. Refusing to found, as [founders of one named zone do](bug-founders-of-one-zone.md), would stop every cluster that has no zones from forming.

**Test.** `TestFoundersWithoutAZoneThatAreWipedAndCutOffFoundNoSecondCluster`, a story, is expected to fail.
