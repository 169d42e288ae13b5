# What status counts

An independent review ran faults on separate machines and read `tideline status` as an operator would.
A cluster of two said "No problems". One node of three, which could acknowledge nothing, said "127 of 256 shards serving".
A broken link and an overload went unnamed, while most planned moves failed `--check`.
After a partition healed, the three nodes that had served throughout were shown on probation.

Status had counted what the map names, and had shown the worst opinion of any node. It now asks whoever knows:

- **A shard's writer says which followers take its records.** The map can name a follower that is stuck or left behind. So the metrics of shortage are each writer's own, and the alerts sum them.
- **The epoch store's leader says who is well.** It hears a majority of the voters. A node that was cut off blames everyone else.
- **Overload takes the word of two nodes.** One whose own network is slow finds all its peers late. A majority would miss one overloaded copyset in a large cluster. This was reasoned, not measured.
- **A zone counts while it has a member that isn't draining**, even one that is down. If only running members counted, the warning would vanish just when a zone is lost.
- **A writer that has yet to hear of its shard counts as moving.** Nodes answer at different moments, so during a handover the old writer may have finished while the new one hasn't begun.

`tideline node remove` warns while another member is absent, and needs no flag. With two machines gone for good there is no other order to do it in, and what matters can still be done afterwards: start nothing at the removed address until the absent member is back.
