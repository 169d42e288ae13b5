# A timer's payload stayed on the disks after its stream was deleted

**Fixed.** A record that sets or cancels a timer now goes when an event of its stream would at that offset, and leaves nothing.

**How it showed.** By a search of the data directories. The timer's event went with a deletion, but the record that set it stayed for the default namespace's retention, and for good under `--retention forever`. That broke promises 27 and 92. Trims, a namespace's shorter retention and a quota missed it too.

| where a copy stayed | cause | fix |
| --- | --- | --- |
| The log | The setting is a command, and a purge took only events. | `Removal.Removes` |
| Packs, on the disks and in the archive | A trim finds its packs by the directory, which had only events. | Tables also have an extent for each stream's changes of timers. A pack's layout is the same. |
| A former stand-in's checkpoint | Only replicas and homes ever saved another. | If it is from before a purge and has timers, the node deletes it once a peer has shown a newer one (`shardlog/erasure.go`). |

**Why nothing is lost.** A purge stays below the checkpoints, and no replay begins below it. So a pending timer whose setting has gone is in the same position as one that is older than the retention. Every replica gets it from a checkpoint, whenever it purges.

**The price.** If every checkpoint of a shard is lost, a state that is made again from the log lacks such a timer, as it lacks a fence that a purged event had raised. That is reported, and takes `accept-loss`.

| not chosen | why |
| --- | --- |
| Sparing the setting while its timer is pending | A home that is no replica doesn't know which are. And each pack would be due again whenever one of its timers ended. |
| A stub in its place | Heads, watchers and groups take a stub for a missed event. |
| Saving a peer's checkpoint in the place of the stand-in's, as in ded531ca | One of 300 seeds failed D2. The copy was from the open epoch, and a recovery asks only that epoch's replicas how far it was committed. So the map called a deletion unsure that the state had obeyed. |

**A wrong guess.** A quiet shard's snapshots in the archive all have one name, so its spare stayed an old one, with the payload. ded531ca made them alternate between two names, but a mutant without that survived. The spare had stayed only because no pack was purged: a purge changes the map, and so the next snapshot's name.

**What stays.**

- `tideline delete --prefix` finds no stream that has neither an event nor a pending timer. One whose timers were all cancelled must be deleted by name.
- Checkpoints that are left to an operator, in `*.given-up` and `*.orphaned-*`, keep the timers that they had.
- The other machines copy no event. A group keeps a parked event's offset, and the text of its handler's error. That text, and a deleted value, stay in the log for the default namespace's retention. No promise says otherwise.

**Tests.** `TestADeletionErasesTheEventOfATimer` on real nodes, the stories in `timers_erasure_test.go`, and the mutants R8 to R11.
