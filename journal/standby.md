# A far zone is the standby, and says how far behind it is

**Problem.** Whoever must outlive a region had only the archive, which is ten minutes behind, and whose restore changes every position. A review found that a far third zone nearly was a standby already: `recover` promoted it in 1.3 s, with every position kept. But nothing said how recent its copy was. With the far zone frozen for 5 s, half of the acknowledged events were missing, and no shard served until `accept-loss`, which the command never mentioned.

| option | verdict |
| --- | --- |
| A second cluster that mirrors the first | Not built. It needs its own positions, tokens and failover. |
| The writer reports how far each follower is | Not built. The writers are in the region that is lost, and the question is asked after that. |
| **Each home keeps a time, from the read index that it asks for anyway** | Chosen. It costs no message, and the survivors still know it. |

**Rule S1.** A home that states a time has synced every write that was acknowledged before it. A read index gives a time and an offset. The home adopts the time once its disk has reached that offset, and repair's look at the shard has found no gap. It waits for one such pair at a time, since a busy disk is never as far as the newest. The time is only in memory, so a restart makes it unknown.

The figure is coarse: followers ask once a second, and repair looks twice a second. A finer one would cost messages in every idle cluster.

`TestAHomeStatesNoTimeBeyondAWriteThatItLacks` fails if the wait for the disk is taken out. Its first form of a missing epoch showed nothing, since healing the network had also ended the rule that kept the records away.

## Tokens

`recover` revokes them all, so `token create --from` makes them again from a saved list. The first try took 108 s for 1,000: each creation had four pauses of 25 ms. Those now begin at 1 ms.
A cluster has at most 1,024 tokens, so 1,500 machines must share some. That limit was left, since every node holds the whole table.

## The drill

Four near nodes and three far ones ran with TLS and tokens, 64 shards, and 60 ms between the regions, under 8,000 appends a second. The near ones were killed together. This is one run, on six cores of an overloaded machine.

| step | result |
| --- | --- |
| The far zone's stated lag | Unknown and then up to 8.4 s, for 6 s after the load began, and then 1.4 s. The near zones had 0.7 to 2.2 s. |
| `recover --dry-run` | 0.4 s. It gave a time 0.7 s before the loss. |
| `recover` | 1.4 s, until every shard served. There was no loss to accept. |
| 1,000 tokens from a list | 30 s |
| Acknowledged events that were missing | None of 113,556. The line between the regions still delivered what was in it. |

`TestAStandbyZoneHasAllThatItSaysItHas` follows the same steps with a far zone that was frozen, and so does lose events.
