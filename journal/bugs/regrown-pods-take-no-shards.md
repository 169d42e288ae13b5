# A pod that returned after a scale-down took no shards, and status was clean

**How it showed.** An independent test followed our own steps for Kubernetes: drain the last pod, lower `replicas`, and later raise it again. The pod got its old volume, was ready, and stayed `draining` with no shards. Status said "No problems". If the node had also been removed, it exited at each start, and status was clean then too.

**Cause.** Only a shortage of nodes called off a drain. Nothing reported a drain that had ended, or a removed node that called.

**Fix.** `tideline node undrain` is a new change of members, from cluster version 4. The problem `member_change` has the way on and the way back (`epochstore/unfinished.go`):

- A draining node reports itself if this boot has never been in service, or after an hour. At once would fail the status in the middle of every retirement. It stays ready, or a StatefulSet would update no other pod.
- The members report a removed node for a minute after it has started, and for six after a second start, which outlasts Kubernetes's back-off. A new member at its address ends that.

**A report that comes too soon.** A node that is drained after a restart, but before it has caught up with the map, was never in service in that boot. It reports its drain at once, and until that is finished or called off. In the simulator a drain 0.1 s after a start does that, and one after 1 s doesn't. The text is true and nothing else follows from it, so it was left.

**Not chosen.** `whenScaled: Delete` in the manifest also destroys the disks of pods that were never drained. A drain that ended by itself at a restart would undo the operator's order after a mere crash. A flag by which a removed node joins again on its disk would bring back records that the cluster may have given up, so that still takes an empty directory.

**Tests.** `TestADrainIsCalledOff`, `TestADrainedNodeThatRestartsIsReportedUntilItIsUndrained`, `TestARemovedNodeThatKeepsStartingIsReportedUntilItHasAnEmptyDisk` and, on real processes, `TestADrainedNodeThatReturnsIsReportedAndUndrained`. Random seeds call off drains too.
