# Founders without a `--zone` that are all wiped and cut off found a second cluster.

**Fixed.** `serve` never founds: [only `init` does](../founding-by-command.md). The test passes unchanged. What follows is from before.

**How it shows.** In a story, the three nodes in `--join` have no zone, and the six others are in two named zones. Placement takes the three for a zone, and keeps one copy of each shard there. They lose their disks, and start again while they are cut off. They found an empty cluster, which answers reads and acknowledges writes.
Status advises `--join-only` beforehand, and reports the second cluster once the first can call it.

If no node has a zone, that is three bad disks at once, which the fault model has never covered. With two other zones it is the loss of one zone of three, which it does.

**Cause.** Nothing tells this from the first start of a cluster without zones.

**What was tried.** Founders [wait for a second, and take no part once a member has called](wiped-founders.md), which leaves only those that are cut off. Refusing to found, as [founders of one named zone do](founders-of-one-zone.md), would stop every cluster that has no zones from forming.
An independent review built two more rules, and ran a story in which three nodes without a zone found a cluster, four of two named zones join it, and the three are wiped and cut off.

- Founders without a zone count as one zone, as they do in placement. No cluster without zones was founded, so the story never began.
- Members refuse a node of a second named zone while no node in `--join` has one. The cluster stayed at five members, and the founders founded a second one all the same. The refusal only moves the loss outside the fault model, and breaks promise 49.

**Why no rule can do both.** Take two histories: the first start of three nodes without zones, and their start after they were wiped and cut off. In both they have empty disks and the same flags, and hear only each other. All that the first cluster learnt of named zones was on the disks that are lost, or is on nodes that they can't hear. Their clocks say nothing, since a first start can be at any time.
So they do the same in both, however long they wait and whatever the members did before. Promise 49 says that they found in the first. Only something that outlives the disks and differs between the two can help, and `--join-only` is that.

**Test.** `TestFoundersWithoutAZoneThatAreWipedAndCutOffFoundNoSecondCluster`, a story, is expected to fail.
