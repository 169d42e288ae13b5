# Proving a disk after a crash

## The problem

With one of three nodes dead, a SIGKILL of another stopped every shard until an operator ran `tideline vouch`. etcd is back in a second or two.
The cause is rule 8: a restarted node may have an old disk. [After a power cut that can't be helped](bugs/restart-waits-for-an-absent-node.md). But a machine that stayed up has a memory, which no copy of the disk includes.

A false proof loses acknowledged writes, and a missing one costs the wait that there was before. So every doubt voids it.

## What we built

**The note** (`storage/note.go`, `proof.go`) is a file on a tmpfs. It lists how far each log file, each checkpoint and the Raft log are synced, and is written after the sync and before the acknowledgement. The next start takes it over if the directory has at least that much, and is in the same place: the same run of the kernel, the same mount, and the same inode and change time of the lock file.

**A replica** is certain of an epoch if the note lists the boot that the epoch names. Only that boot can have acknowledged its records (rule 7), so nothing that happened elsewhere matters. To `ChooseEnd` this is a truthful `vouch`, which the recovery model has already.

**A voter** notes the last term in which it had a leader and was not behind. It skips the restart check, and goes on in its own term, once another of three voters answers from at most 1,000 terms later. It needs that voter for a quorum anyway. A fence now skips 1,000 terms, so such an answer shows that there has been none.

## The options

Only the last was built. The others fell to a case on paper or in the model.

| option | why not |
| --- | --- |
| The kernel's boot id, in the data directory. | A copy has it too. |
| One count of syncs, in memory and on the disk. | It needs a new field in each batch, and misses a directory of which only a part is old: the Raft log, or one log file. |
| Inodes and change times alone. | A snapshot below the file system keeps both. They are now the second test, which refuses copies that the first would rightly pass. |
| The mount's unique id, from `statx`. | It needs Linux 6.8, and is new in each mount namespace, so at each restart under systemd. The inode number of `/sys/fs/ext4/DEVICE` changes only with a real mount. |
| A matching note is enough, as if an operator had vouched. | **This was the plan, and it is unsafe.** See below. |
| The same, but the note expires after a minute. | It makes that case rare and not impossible, and brings a clock into a safety rule. |
| Peers remember the last boot that they heard. | They forget in a crash of their own, and it would need the farewell's tickets. |
| A note, confirmed by another voter's term. | Built. It adds no message and nothing on the disk. |

**The wrong guess** was that a machine can know that its disk is current. A node crashes. Its directory is copied to another machine, runs there and acknowledges writes. Then someone starts the original again. Its machine never went down, and its note matches to the byte, yet it is an old disk.
No test on that machine can tell. But the boot elsewhere had no note, so it moved every other voter to its fence, and that is on their disks.

Two more guesses were wrong:

- **That the very same term would do.** A story killed a node 20 times beside a dead one. One kill fell inside an election, so the other voter was a term ahead, and the cluster waited for good. An election and a fence looked alike, which is why a fence now skips terms. That also hides mutant 8j for 1,000 candidacies, so the mutant removes the slack too.
- **That any voter of the newest map may confirm.** One that was promoted after the fence may never have heard of it. The first searches passed, since the one with a third voter had no write to lose. We saw the case by hand, and with a write the model found it in 22 steps. The voters must now be those of the node's own log, by a map from before any fence.

## The model

`make model SEARCHES=proof` runs these. A move leaves a matching note on the old machine, and the node may go back to it at any time.

| search | nodes, voters, terms | at most | states |
| --- | --- | --- | --- |
| proofs | 3, 3, 4 | 2 candidacies, 1 restart, 1 move | 0.07 M |
| proofs-and-old-disks | 3, 3, 5 | the same, and 1 rollback | 7 M |
| proofs-and-missed-elections | 3, 3, 6 | the same, with a slack of 1 | 8 M |
| proofs-and-two-crashes | 3, 3, 4 | 1 candidacy, 1 write, 2 restarts, 1 rollback, 1 move | 18 M |
| proofs-and-farewells | 3, 3, 4 | 2 candidacies, 1 restart, 1 rollback, 1 move, farewells | 6 M |
| proofs-and-vouching | 3, 3, 3 | 2 candidacies, 2 restarts, 1 rollback, farewells, vouching | 5 M |
| proofs-and-a-lost-disk | 3, 3, 4 | 2 candidacies, 1 change, 1 restart, 1 lost disk, 1 move | 0.2 M |
| proofs-and-a-third-voter | 3, 2, 4 | 2 candidacies, 1 change, 1 write, 1 restart, 1 move | 12 M |
| proofs-and-two-changes | 4, 3, 4 | 1 candidacy, 2 changes, 1 restart, 1 move | 50 M |

All are safe. Each of these is not:

| search | what is broken | mutant | steps |
| --- | --- | --- | --- |
| flaw/proof-of-old-disk | The note matches an old copy. | | 9 |
| flaw/proof-unconfirmed | A matching note is enough. | 8o | 16 |
| flaw/proof-with-near-fence | A proof allows for slack, and a fence has none. | | 16 |
| flaw/proof-by-new-voter | A voter that was promoted after the fence confirms. | | 22 |
| flaw/proof-past-farewell | The term stays noted after a farewell, so a boot takes part unseen by the keeper. | 8p | 12 |
| flaw/proof-while-behind | An old disk notes a term before it has caught up. | 8q | 16 |
| flaw/proof-of-leaderless-term | A candidate notes a term that it is alone in, which a later fence need not exceed. | | 17 |
| beyond/vouched-copy-elsewhere | An operator vouches for the copy, which then sets no fence. `vouch` already rules out copies. | | 13 |

The rule also wants no promotion under way at either end. A search without that condition found no violation in 40 s, and was stopped unfinished. We kept it, since the argument by hand is short only with it. The search with two changes has one candidacy, which is too few to lose an entry by a move even with no confirmation at all. With two it found no violation in four minutes, and was **stopped unfinished**. So with four nodes the rule rests on the argument in `epochstore/proof.go`. Every other search has a slack of 0. Five nodes, and more than two changes of voters, were not searched.

## Figures

`tideline bench workloads/crash.json --scale 0.05` has three nodes, 256 shards, 2,500 appends a second and 750 leases. One node is dead, and each of the others is killed and started again after 10 ms. These runs had four cores of a busy machine, and ext4.

| run | longest wait of an append, at each kill | appends acknowledged | live leases lost | violations |
| --- | --- | --- | --- | --- |
| 1 | 277 and 289 ms | all 75,272 | 0 | 0 |
| 2 | 218 and 198 ms | all 75,235 | 0 | 0 |
| 3 | 194 and 168 ms | all 75,010 | 0 | 0 |

Before, the wait had no end without `vouch`, as it still has in the tests that void the note. A supervisor's own delay comes on top, which is 2 s with the systemd unit, and so does the time to open a large disk.
The note costs one write of 32 bytes to a tmpfs for each sync. We didn't measure that.

Random scenarios now also fail syncs, move a node to another machine, and bring it back. Of 3,000 seeds, about 900 proved a voter and 1,100 a replica.

## What it doesn't cover

- **A machine that is rolled back with its memory** can't be told. The note goes back with the disk, and so does the running process, which never makes a restart check at all. The fault model excludes it. Another voter's term catches only those cases in which there has been a fence since.
- **A voter that missed a fence or a change of voters** has no proof, and waits if another voter has failed since.
- **A clean stop** leaves no note, and relies on its [farewell](shortening-rule-8.md) as before.
- **Damage** voids the note until the next start on a mended disk, though it could begin again once the damage is cleared.
- **A kill in the middle of a start** may void it, since the lock file has changed and the new note is not yet written.
- Btrfs, ZFS, overlays and network file systems get no note. The test of contents would hold there too, but we know no cheap sign of a rollback in place.
- The unit's `RuntimeDirectory` and the remarks on containers follow those programs' manuals. They were not tried under systemd, Docker or Kubernetes.
