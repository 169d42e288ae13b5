# Going on after two voters' disks are lost

**Superseded** by [recovering by command](recovering-by-command.md), as to who decides and how. What becomes of the records and the tokens still holds.

In a cluster of three, any two lost disks are two voters. Raft then never has a quorum, and `accept-loss`, being a change
to the map, could not be used in the very case that it was written for. Status only said to wait for the voters.

## Why the newest surviving map is not enough

The survivor may have been cut off while the others closed epoch 5 and acknowledged writes in epoch 6. Its map says that 5 is
open. Going on from there would close 5 again and open a second epoch 6, giving out positions and fencing tokens that clients
already hold. Any disk with records of the first epoch 6 would mix them into the second. No survivor need have a trace of this.

## Options

These were weighed on paper.

- **Restore from a backup.** It needs no code, but gives up everything since the backup although a whole copy is at hand.
- **Force a new Raft group on the survivor's log.** That is the stale map above.
- **Treat every open epoch as abandoned.** The map already ends such an epoch on a guess, marks the range after it as lost, and
  skips 2^40 offsets. It now skips 2^20 epochs too. This was chosen.

Done to every shard, that would report a loss in shards that never stopped. So an epoch is spared if a probe confirmed it open
after the quorum was lost, since nothing can have closed it then. The store waits a second before it may be rebuilt, and a
confirmation younger than that is the proof.

A rebuild takes no argument and no timeout. A voter is lost only if an empty disk answers at its address, every other member
must answer, and the survivor with the lowest id does the work. So a partition can't produce two stores, unless it hides every member that
joined after the survivor's map. The price is that the
old addresses must be usable.

## What went wrong on the way

- At first the node that ran the recovery said whether its end was a guess. Rereading showed that a survivor hears the new
  leader's heartbeat before it has the new map, and would propose an ordinary close. Now the map guesses unless the close says
  that it was confirmed, and a node that saw the store lost seals nothing until its map changes.
- A story's restarted survivor had map 2 where it had had map 3, because Raft need not sync a commit index. A rebuild from there
  would give up a whole epoch that is on its disk. The index is now synced after a quiet second.
- `TestARebuildAfterRandomFaultsHidesNoLoss` first asked that a missing write's offset lie in a declared loss, and 20 of 480 runs
  failed. That fits a survivor with records past the forgotten end of its epoch: the guess keeps them, at the offsets where the
  forgotten epoch began. Ending at the last known commit would avoid most of that, but a restarted survivor knows only its checkpoint, so
  it would throw away up to 30 s of acknowledged writes that it holds. We keep the records. They have another epoch, so no position
  is reused, and the loss is marked right after them, so whoever saw the missing write is told. The test now asks exactly that,
  and 1,600 runs pass. docs/failures.md states the limit.

## Two more things that a stale map forgets

A review found both. The options were weighed on paper.

**A revocation.** The docs only told the operator to look at the tokens afterwards, by when a revoked one was working again. No survivor can prove that
its list is the last. Suspending tokens until someone confirms them would need a third state and another command. So a rebuild revokes them all, which
costs only the work of handing out new ones, and `--keep-tokens` is for an operator who has checked the list. The serial jumps too: a token that the map had
never heard of would have been told "try again" for ever.

**An earlier rebuild.** Two rebuilds from one map skipped the same distance, and so gave out the same positions. It takes a second disaster and a
survivor that never saw the first rebuild, such as an old copy of a disk. Nothing on the disks can tell the two apart. A random skip would make positions
differ, but fencing tokens must also rise. So the command carries the operator's time of day, and offsets, epochs and the map's version go on from
at least 2^22 for each second since 2026. A wrong clock leaves the fixed skip, as before. `TestASecondRebuildFromTheSameMapReusesNoPosition`.
What remains: a loss accepted *after* the first rebuild skips 2^40 more, which the clock takes three days to pass.
