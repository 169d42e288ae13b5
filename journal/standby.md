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
