# Shortening rule 8's waits

A restarted node can't tell whether its disk is an old copy, so it waits for every node that might know better. An independent
review measured what that costs. On three nodes with one dead, even a clean restart of another stopped everything, for ever.
After a power cut from which one machine didn't return, the way out was to restart up to four nodes with `--trust-disk`, and
the first advice in status was `node remove`, which can't work without a leader.

## The waits, before and after

Simulator, 40 shards, three zones, one seed. The figure is the share of shards that take no append a minute later.

| event | before | after | what ends it now |
| --- | --- | --- | --- |
| three nodes, one dead, another restarts by SIGTERM | 100% | **0%** | |
| the same, by SIGKILL | 100% | 100% | `vouch`. Status warns of it beforehand. |
| five nodes, a voter dies, another restarts by SIGTERM 0.1 to 9 s later | 0%, but no leader | **0%, with a leader** | |
| the same by SIGKILL, 3 or 9 s later | 30%, no leader | **0%** | |
| the same by SIGKILL, 0.1 or 1 s later | 57% or 30%, no leader | the same | `vouch` |
| five nodes, power cut or SIGTERM to all, a voter stays dead | 100% | 100% | `vouch`; it took four restarts, or two and a removal |
| the same, a non-voter stays dead | 50% | 50% | `vouch`, or `node remove` |
| two non-voters lose power, one returns | 22% | 22% | `vouch`, or `node remove` |

On real processes with 256 shards, once each, every shard served again 44 ms (three nodes), 50 ms (five, a dead voter) and 122 ms
(five, a dead non-voter) after `vouch --yes` began, and 22 to 92 ms after a cleanly stopped node was started beside a dead one.
Its stop took 0.1 s, or 2.5 s when the third node had died just before.

## A clean stop

**A mark on the disk that names a witness** was the first idea. We didn't build it. A copy of the disk has the mark too, so all
of the safety would lie with the witness, and the mark would only add a wait for it.

**A farewell in the witness's memory** is what we built (`epochstore/farewell.go`). A stopping voter leaves Raft and tells one
other voter, the keeper, its term and last entry. The next boot gets those back, and then needs no answer from the third voter.
It doesn't even need its disk to be current: it votes only in later terms, and for logs at least that new.

The danger is a later boot that the keeper never saw. With three voters there can be none, because the restart check already asks
every other voter. So the keeper sees each boot that could take part, and gives the farewell only to the first. Each of these
details was broken on purpose, and something noticed:

| broken | noticed by |
| --- | --- |
| The keeper gives the farewell to every later boot. | a story, and random scenarios (mutant 8d) |
| It takes a farewell however late that arrives. | a story, and 8e |
| The voter elects a log older than its farewell. | a story, and 8f |
| There are two keepers, so a boot can pass by one, unseen by the other. | 8g |
| The keeper remembers it through a change of voters. | a story |
| A farewell is left by a node that is behind, has an unsynced entry, or knows of a pending change of voters. | a story each |
| The voter stays in Raft, or comes back in an earlier term. | a story each |

Mutants 8f and 8g first survived 8,000 seeds. Our faults let the keeper catch up, or see the next boot, before they struck.

**The shards needed no new protocol.** An epoch of two replicas can be ended by either alone, and that is what a dead node's
epochs become within seconds. So a stopping node that has one peer left goes on working until that has happened.

**A crash** could be covered too, if the two survivors promised each other to act only together. We left that on paper: if one
of them then died as the third came back, the cluster would stop where today it goes on.

## Vouching

`tideline vouch` sets a flag in each running node's memory, for the boot that the command names. A node that has found damage
refuses it, even afterwards. It has one cost that `--trust-disk` didn't have. A boot that is vouched for takes part without
asking its keeper. If the keeper is running but cut off, never hears from that boot, and later meets an old copy of the disk
while the third voter is down, it hands over a stale farewell. Nothing that those two know tells this from the harmless case. So the
operator also says that the absent nodes are stopped, and the command refuses while it sees running nodes that can't reach each other.

At first, damage was remembered only for the boot that found it, and we noted that in a parenthesis. An independent review showed what it costs:
restart a damaged node twice, vouch truthfully, and an acknowledged offset is given out again. The first boot had rewritten the sidecar, so the second found nothing.

Now the data directory has an empty file, `sound`, which is removed before any evidence is. We first thought of a marker that is written on finding damage.
But a node must start on a full disk, where it can remove a file and may be unable to make one. A lost file also errs on the safe side this way.

The node puts the file back when a vouched boot could no longer mislead anyone:

- It has passed the restart check, and synced all that the epoch store's leader has. That makes up for lost votes and entries.
- No open epoch names an earlier boot of it, and it holds all that this boot has synced of the others. "Ready, with no repair backlog", which the review suggested, is not enough: a restarted replica of an epoch that can't close is both.
- It has no repair backlog. By our reading safety doesn't need this, since a closed epoch's end is in the map. We kept it so that "damaged" ends when the fault model says that a bad disk does. The price is that such a node can't be vouched for during its repair.

Damage to a file's last batch, after a crash, looks like a torn write and can never be found. So the operator now also says that no disk has lost data.

## A hole in the old check

To prove that the keeper sees every boot, we went through the changes of voters, and found that the check itself was wrong for one.
When two voters promote a third, as after every replaced disk on three nodes, one of the two and the new voter are a quorum, while the
other may never hear that the promotion was committed. Roll the first back, and it asks only the one that knows nothing. A story lost
an acknowledged write that way, with one bad disk. Random scenarios had not found it.

The check now also waits for a member whose promotion is pending. Our first version also refused logs older than that member's,
and one seed in 25,000 deadlocked: the member had the longest log, didn't know that it voted, and so never stood. Now two voters
append nothing behind a promotion, so a member that has a later entry knows. 30,000 new seeds then passed.

## The review's other suggestions

| suggestion | verdict |
| --- | --- |
| Move a dead voter's vote sooner. | Done: 2 s, not 10. That is well after the failover. A slow restart now moves a vote, which costs two Raft entries. |
| Have SIGTERM wait for that. | Done, only when the store would otherwise lose its quorum. A stop may now take 5 s, not 3. |
| Warn on three nodes. | Done, whenever the store has no voter to spare. |
| `node remove` without a leader. | `vouch` does it without giving up the absent disk, and a removal works afterwards. |
| Five voters on five nodes. | Not done. A power cut would still leave half of the shards waiting for the same command. Each close would wait for three syncs, not two. Two voters would share a zone, which breaks the promise about a zone's disks. And a check could pass without the keeper. |

After the scenarios gained throttling and keyed writes, mutant 8f survived 10,000 seeds again. So `make sim-mutants` failed on it, and CI didn't run that target. [Both are mended](simulator.md#keeping-the-mutants-caught).
