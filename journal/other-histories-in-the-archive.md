# A claim frees nothing while the bucket has another history's objects

**Problem.** A [claim](archive-eras.md) meant both "nobody needs my garbage" and "destroy every other history". The runbook asked for the first, and [the second deleted the last copy of 300 acknowledged events](bugs/claim-after-recover-deletes-last-copy.md).

## Options

| option | why it is not enough |
| --- | --- |
| Never delete another history's own objects. | The original also needs the packs from before the fork, which a copy purges. This is the model's flaw `others-hold-only-their-own`. |
| Keep every era that has a pack with a skipped number. | A review tried it, and both of its cases passed. But a power cut during an upload leaves such a pack, and would keep removed events for good. |
| Keep just the packs that the other's newest snapshot names. | That snapshot may be an hour old, and its indexes gone. Not built. |
| Discard by a flag in the map. | It needs a cluster version, and would go on deleting whatever that era wrote later. Not built. |
| **The hold lasts for as long as the listing shows another history, and a command deletes that history's objects once.** | Chosen. No record or command changes. |

## The design

A shard's folder shows another history by an object of an era outside the line. In an era of the line, it shows by a change that was finished after the cluster left, by a snapshot that has found this cluster, or by a newest snapshot that can't be read.

One change with a skipped number is left, which may have been under way at a power cut, or be the only upload of lost nodes. Its records decide: it is garbage only if each has expired, or is in a sound pack of this history, or was removed from that.

Two rules make sure that a live original shows. It saves a snapshot before it evicts a pack or deletes a purged one. And a claim frees nothing until the era is one and a half collections old, by when an idle original has found the copy. That wait takes for granted that the copy has no shorter `--pack-after` than the original.

**Cost.** A drill or a recovery leaves a second step to the operator, and removed events stay until then. The hold is coarse: it covers all that was uploaded before the last new era or the last copy found. Nodes of the last release still delete as they did, so a claim is safe only once all are upgraded.

## Wrong guesses

- **That an original which runs always shows.** A story with an idle one lost its packs: it had finished no change, and had yet to look for copies. Hence the wait.

## Checks

`lab/model/eras` now lets either cluster claim, and has 16.4 million states with two restarts and four eras. It was changed after the code, and takes the signs of another history for granted.

## What no rule can do

A copy of a stopped cluster has the same disks and the same bucket as that cluster after a power cut. Whatever the one deletes, the other does. So either [removed events wait for a claim](bugs/whole-restart-keeps-removed-events.md), or a drill loses data, and [a false claim](bugs/claim-on-a-copy-of-a-stopped-cluster.md) can't be told from a true one. The same holds for [a clone of running machines](bugs/clone-of-running-machines-deletes-objects.md) and a cluster that was paused.

The stories of these bugs show it: the copy and its original are two runs of one seed, so they agree in every bit until they part. A node can go only by its memory, its disk, its peers and the bucket, and the stopped original changes none of those. Each way round that was weighed:

| idea | why it fails |
| --- | --- |
| Tell a copy by its machine: addresses, inodes, the file system's id. | A snapshot of a virtual machine has the same. It would then delete without any claim, which is worse. And a real move to new machines looks like a copy, so a claim must still be able to overrule the sign. |
| A lease or a compare-and-set in the bucket. | The copy wins it, just as the restarted cluster must. |
| Delete only after a delay. | The original may be stopped for longer, and removed events stay for all of it. The wait of one and a half collections is this, for an original that runs. |
| Each era copies the objects that it needs. | The old era's copies still have the removed events, and nobody can tell whether they are needed. |
| Encrypt each stream, and erase its key from the disks. | A restore from the archive alone needs the keys in the bucket, where the same question returns. Expired objects would stay too. |
| Compare the records of packs that have one number. | [Built](bugs/clone-in-step-goes-unnoticed.md). It helps only once both have uploaded. |

What does separate them is outside the cluster: a drill with a copy of the bucket, or with keys that may not delete.
