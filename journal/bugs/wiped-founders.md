# A wiped zone founded a second, empty cluster, with a clean status

**How it showed.** The three nodes in `--join` were one zone, and lost their disks. Their usual command founded a new cluster, whose reads were empty.

**Cause.** Three empty disks always founded, even while members of a cluster were calling them.

**Fix.** Founders wait for a second after they have met. One that a member has called takes no part, until that caller turns out to be of a cluster that `--join` doesn't mean, or to be empty itself. They join instead.
`serve --join-only` forbids founding. Founders that did found a second cluster list that as a problem as soon as the first one calls.

**Founders that are cut off too.** That left a loss within the fault model: a check from outside wiped the founders' zone and froze the rest, and the second cluster acknowledged appends that the first never got.
Such founders have the same disks, flags and messages as at their first start, so whatever founds then founds again, and only refusing both is sound. Founding needs every node in `--join`, and the model lets three disks go at once only if they are of one zone. So **founders that all name the same zone found nothing**, and say why.
We didn't choose to refuse the third zone's nodes instead. That would leave a cluster with most of its copies in one zone, and would not cover a `--join` list that is changed later.

What is left is the loss of all the founders' disks at once when they are of several zones, or of none. The first is beyond the fault model. The second is [an open bug](wiped-founders-without-a-zone.md), and [so is the refusal](founders-of-one-zone.md). Status advises `--join-only` if the founders have no zone and other members do.
An independent review found that it no longer warned of founders of one zone that had been restarted without `--zone`. They keep their zone until their disks are lost, and would then found. It warns of those again (`TestStatusWarnsOfFoundersOfOneZoneThatNoLongerNameIt`).

**Tests.** `TestFoundersThatAreWipedAndCutOffFoundNoSecondCluster`, which was expected to fail and now passes as it was, and `TestFoundersThatAreAllInOneZoneSayWhyTheyFoundNothing`.
For the first fix: `TestFoundersThatAClusterIsCallingJoinIt`, `TestFoundersThatAreCutOffCanBeForbiddenToFound`, `TestASecondClusterSaysSoOnceTheFirstCallsIt` and `TestFoundersIgnoreTheCallsOfAClusterThatTheyDoNotMean`.
In the first three of those the wiped founders now start without `--zone`, since the new rule alone would stop them otherwise.
`TestAFounderThatCrashesAtAnyMomentFoundsOneCluster` counted its 4 ms from the start. It now finds the moment of the founding in a rehearsal, and crashes at the same steps around that. `TestAFounderThatCrashesAsItStartsFoundsOneCluster` has the original moments.
`TestAWriterWhoseRecordsReachNobodyAlwaysLosesItsShards` tripped over the new timing. Since a dead lane is replaced by another, it had passed on one seed of twenty. It now loses the records and not the lane, and passes on all twenty.
`TestFirstEpochsWaitForAFounderThatHearsOfTheFoundingLate` counts its delay from the new moment. The limit of `TestWritersDoNotChaseALoadThatKeepsShifting` fell from 12 epochs to 10: over ten seeds it sees 4 to 8, and 12 to 23 without its heuristic.

**Cost.** Nodes that were all given the same `--zone` used to found a cluster, and now wait until the flag is left out or `--join` lists a node of another zone. A cluster that exists is not affected, but one can no longer begin in one named zone and grow into others.
A new cluster forms a second later. To found one at the addresses of an old one, all of the old one's nodes must be stopped first.
