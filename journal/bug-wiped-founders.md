# A wiped zone founded a second, empty cluster, with a clean status

**Open.** If every node in `--join` is wiped, and they start without `--join-only` while all other members are down or cut off, they still found a second cluster. What it acknowledges is not in the first.

**How it showed.** The three nodes in `--join` were one zone, and lost their disks. Their usual command founded a new cluster, whose reads were empty.

**Cause.** Three empty disks always founded, even while members of a cluster were calling them.

**Fix.** Founders wait for a second after they have met. One that a member has called takes no part, until that caller turns out to be of a cluster that `--join` doesn't mean, or to be empty itself. They join instead.
Founders that are cut off as well can't tell this from a first start. `serve --join-only` forbids founding, and status advises it while `--join` lists only one zone of several. If they did found a cluster, they list that as a problem as soon as the first one calls.
Only a word that is given once, at the first start, could close that, and a first `serve` must found with no extra step. `TestFoundersThatAreWipedAndCutOffFoundNoSecondCluster` is expected to fail.

**Tests.** `TestFoundersThatAClusterIsCallingJoinIt`, `TestFoundersThatAreCutOffCanBeForbiddenToFound`, `TestASecondClusterSaysSoOnceTheFirstCallsIt` and `TestFoundersIgnoreTheCallsOfAClusterThatTheyDoNotMean`.
`TestAFounderThatCrashesAtAnyMomentFoundsOneCluster` counted its 4 ms from the start. It now finds the moment of the founding in a rehearsal, and crashes at the same steps around that.
`TestAWriterWhoseRecordsReachNobodyAlwaysLosesItsShards` tripped over the new timing. Since a dead lane is replaced by another, it had passed on one seed of twenty. It now loses the records and not the lane, and passes on all twenty.
`TestFirstEpochsWaitForAFounderThatHearsOfTheFoundingLate` counts its delay from the new moment. The limit of `TestWritersDoNotChaseALoadThatKeepsShifting` fell from 12 epochs to 10: over ten seeds it sees 4 to 8, and 12 to 23 without its heuristic.

**Cost.** A new cluster forms a second later. To found one at the addresses of an old one, all of the old one's nodes must be stopped first.
