# Modelling a shard's recovery

Sealing and recovery had been reasoned about, and sampled by the simulator. Sampling had missed the holes in the epoch store's restart check,
so we wanted every schedule of a small shard too. `internal/model/recovery` is that model, and `make model SEARCHES=recovery` runs it.

## What it covers

Nodes write, take, sync, acknowledge and commit records one at a time. Any replica may be sealed or restart at any step, which loses its unsynced records and its seals.
Each epoch has any writer and any one or two followers. Ends are chosen by the real `shardlog.ChooseEnd`. An operator vouches for a restarted node whenever its disk is good,
whether or not the absent nodes are stopped. One disk at a time is bad: old, damaged, or removed while its node runs on.

In every state, each record that was acknowledged or could be delivered:

- is the only one at its offset, and the map gives that offset to its epoch;
- is on two good disks, or on one while a disk is bad;
- is what a read gets from any node, whatever stray records lie past a closed end.

Also, no position is written twice, and no recovery needs `accept-loss`.

## Keeping it small

A message is never used up, so one set of sent messages stands for every loss, delay and repeat. It follows that a recovery needs no state: an epoch may close on any choice among the replies ever sent.
So rivals and restarts have no bound, and a stale map is just a replica that nobody has sealed.

The first version had a bad disk lose its records one at a time. Each order of losing and copying left another set of replies, and three nodes with one epoch and two appends didn't finish in a minute.
Now a bad disk counts as having nothing, and yet may report any part of what it was given. That allows more, and the same search has 202,000 states.

## The searches

All are safe. The times are on 8 cores of a busy machine. `make test` runs the first four and the mutants, in 7 s on two cores.

| nodes | epochs | appends in all | bad disks, one after another | states | seconds |
| --- | --- | --- | --- | --- | --- |
| 3 | 1 | 2 | 1 | 201,802 | 1.2 |
| 3 | 2 | 1 | 2 | 145,682 | 0.3 |
| 3 | 2 | 2 | 0 | 79,143 | 0.4 |
| 4 | 2 | 1 | 1 | 285,422 | 0.6 |
| 3 | 2 | 2 | 2 | 1,915,885 | 6 |
| 3 | 3 | 2 | 1 | 5,164,324 | 16 |
| 3 | 4 | 1 | 2 | 7,323,264 | 15 |
| 3 | 2 | 3 | 1 | 11,022,690 | 67 |
| 3 | 3 | 3 | 1 | 55,374,459 | 138 |
| 4 | 1 | 3 | 1 | 16,265,177 | 68 |
| 4 | 2 | 2 | 2 | 23,793,594 | 59 |
| 4 | 3 | 1 | 2 | 14,586,946 | 35 |
| 5 | 2 | 1 | 2 | 2,511,948 | 6 |
| 4 | 3 | 2 | 1 | 100,084,232 | 206 |

## Why to trust it

It finds the simulator's 14 mutants of rules 1, 2 and 4 to 9 that concern a shard, each in at most 9 steps and under a second. (8b to 8g and 9b are the epoch store's.)
It also finds a seal that is answered before its sync, a read that ignores the epoch, two bad disks at once, and the four below.
`go run ./cmd/tideline-model -traces recovery/mutant` prints the traces.

The mutants of `ChooseEnd` are made by falsifying its input or its result, so we also edited `end.go` itself, in eight ways. The quick searches failed for seven.
The eighth believed a vouched-for replica despite a gap in the records. Only a vouch for a bad disk makes that matter, so the model of the real rules can't show it.

## What it found

**No loss of a record** within the fault model.

**One bad disk could leave a shard down, asking for `accept-loss`** (`first-reply-kept`). A recovery never asked a running replica twice, but a rival's copies change what a sealed replica holds.
The writer's recovery copied the first record to one follower, started again, and copied only the second to the other. Then the writer's disk was lost.
The first follower's old answer, nothing, and the other's new one, only the second record, looked like a gap, and so like a second bad disk.
`TestACopyThatWasCutShortIsNotTakenForDamage` replays that on the real code, where both followers reported a loss for the 30 s that it waits. A recovery now asks every replica again until it has decided.

**A vouch needs a disk that has lost nothing** (`vouch-for-bad-disk`). To the protocol, damage that a restart has hidden is the same as an old copy. An independent review had found that on real processes.

**No backlog doesn't mean no damage** (`damage-forgotten-early`). Repair looks only at what a replica knows to be committed, and a follower acknowledges a record before it knows. So damage is forgotten only once the disk has all that it synced of the open epochs.

**Repair isn't done until the epoch has closed** (`repaired-in-open-epoch`). Until then the bad disk's answers still count, and nobody knows which of its records matter.

Two other violations were the model's own mistakes: a node that had been removed in an earlier epoch counted as holding a tail, and a repair erased records that had been written after the fault.

## What it leaves out

- **The epoch store.** The map is a linearizable register here. A rebuilt map and `accept-loss` are beyond the fault model, and are left out too.
- **The code, but for `ChooseEnd`.** The rest is written again from the rules. The window in memory, catching up, checkpoints and retention are absent, except that a recovery may know any committed offset to be committed. The check of reads therefore shows only that naming the epoch is enough.
- **Repair's own steps.** It is one step, after the bad disk's epoch has closed. A running replica that mends its open epoch, and may then be vouched for again, is not modelled. Nor is a copy that arrives after its epoch's close.
- **Progress.** It shows that the evidence never calls for an operator, and not that some node acts on it.
- **Retries, batches, leases, staleness and watches**, which are rules 3 and 11 to 18. A zone's disks are covered only in that each shard has one of them.
- **Size.** A log has at most three offsets. States are told apart by a 64-bit hash, so one may be missed, with a chance of about 0.03% in the largest search.
