# A follower that can't keep up stays away for its probation

## The problem

[Eight machines at three times Harborline](measurements/three-times-harborline.md) ended 5,200 epochs in 35 s, though no node failed. The slow machines were too slow even to follow. One shard's log showed the round: a follower was left behind, seated again, left behind again and replaced. **Then it moved home, 0.3 to 0.5 s after the stand-in had been sent the shard's state.** The nodes fetched 3,800 checkpoints, and made 125 maps a second. Those maps and their routes took 9% of the protocol thread.

## Two causes

**A busy cluster cuts a probation** to half a second of being well, so that a node which was down soon works again. But this node had been well all along, so its probation was over before it began, however often it doubled. Now a home that lost its place as a follower serves all of it, unless a fault has idled it since and it is not overloaded (`placement/backoff.go`).

In the simulator, one of six machines had 0.15 of the others' speed, for 40 s. These are changes of epoch for followers, over 30 shards, with one seed:

| load | before | if it was well all along | **or says that it is overloaded** |
| --- | --- | --- | --- |
| 55% of six full machines | 122, of which 24 moved home | 88 and 17 | 76 and 2 |
| 90%, which they can't carry | 145 and 40 | 103 and 19 | 90 and 10 |

Neither the waits nor the appends a second changed there, since the simulator's shards have little state. The probation starts at 4 s, so a few rounds remain.

**A writer kept 16 MiB for followers that are behind.** That counts whole windows, and at 25 MB/s the windows alone hold 10 to 20 MB. So the 3 s that a follower may be late were half a second on a full node, and hosts paused machines for that long. The limit is now 64 MiB. In a story at 30 MiB/s, a follower that is 1.2 s late costs no epoch, where it cost two of four.

## Not done

- **No move home while the home says that it is overloaded,** after its probation too. A slow disk says so for good, and the shard would never have its homes.
- **Balancing while every node rations.** Served requests then say what a node got done, and not what is asked of it. With two of six simulated machines at 0.3, the writers left them in 25 s and the backlog still grew, since they follow as many shards as before.
