# What is sent again shrinks as its receiver slows

**Problem.** Three faults that had ended became lasting outages: [a zone's return](bugs/zone-return-livelocked-the-epoch-store.md), [a thaw](bugs/thaw-made-raft-send-everything-again.md) and [a restart beside a large shard](bugs/large-state-stalled-appends-after-a-restart.md). In each, a late answer was taken for a lost one, and the copy made the answer later still.

**Decision.** Whatever grows with the shards, the state or the length of a fault must back off, and a large transfer is paid for before it is sent. This is what passes between nodes, by reading the code.

| what | how often | what bounds it |
| --- | --- | --- |
| Seals, copies, closes and plans | From 40 ms, at gaps of half the wait, up to 500 ms | `timing.Repeat`. The leader logs each once. |
| Handovers' closes | The same from 100 ms, and every 2 s by other nodes | The same. |
| Moves that no append waits for | A few in each sweep | Two sweeps' worth may wait for the store. |
| Reports of progress | Each second | They share the leader's next entry. |
| Raft's entries and snapshots | After a refusal, or an answer to a later heartbeat | 1 MiB in flight to each follower. |
| A whole map that was asked for | At most once in 0.2 ms a shard, and from three voters | The asker, which gets none while entries arrive. |
| Records to a follower | When it reports a gap | Its lane's window. |
| Pages, packs and pieces of checkpoints | When the peer's answers have stood still for a second | The asker's bulk budget. |
| Lease timers after a handover | At gaps that grow to a second | Those gaps. |
| Grants, polls of followers and forks | Each sweep, while unanswered | A few bytes a shard. They don't grow, and don't shrink. |
| A whole map for a silent writer | Every 2 s, from every node | Nothing. It takes a shard that can't fail over. |
| A writer's checkpoint | Once | Pieces of 4 MiB, without a grant, since appends wait. |

The last three don't meet the rule in full. No storm has been traced to them.

**Options.**

- **Only back off the repeats.** The livelock ended, but appends still waited 2 s and shards kept moving. Whole maps had taken the repeats' place, since a node that is behind with Raft asked for those, and fell further behind.
- **Heed one of Raft's heartbeat answers in 25 ms.** It ends the flood after a thaw, but is a guess. A count in the heartbeat tells which answers mean anything.
- **Send checkpoints under the sender's budget.** The asker's link is the one that many senders fill together, and repair is paced there already.

**A wrong guess.** The first model of the store's costs charged a leader for encoding each entry once for every follower. It then stalled and lost its lead, with waits of 1.3 s that real nodes don't show. A leader encodes an entry once. Whole maps are still charged to both sides.
