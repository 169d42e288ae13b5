# Nodes that all name the same `--zone` found no cluster.

**Fixed.** The rule about zones went, since [only `init` founds](../founding-by-command.md). What follows is from before.

**How it shows.** Three empty nodes with the same `--join` and the same `--zone` wait for ever, and say why. That breaks promise 49. It is the price of [another fix](wiped-founders.md): before it, they founded one.

**Cause.** They have the same disks, flags and messages as the founders of a cluster of three zones whose own zone has been wiped and cut off. Whatever founds in one case founds in the other, and the second cluster then acknowledges writes that the first never gets.

**What was tried.** No other rule was built, since each that we can think of breaks a promise too. Founding, and then refusing nodes of further zones, breaks the part of promise 49 that adds a node, and does nothing for a cluster that has such zones already. A longer wait only needs a longer partition. A flag for the first start is not the same command. Saved data comes first, so the refusal stays.

**Test.** `TestFoundersThatAreAllInOneZoneFoundACluster`, a story, is expected to fail.
