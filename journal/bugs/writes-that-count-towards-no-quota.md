# Registrations, values and refused conditional appends count towards no quota

**Open.** Rank 311: Registrations, values and refused conditional appends take room in the log and count towards no quota, so a tenant can nearly fill the disks with them.

**How it shows.** A reading of the manual found it. In a namespace with a quota of 10 kB, 300 writes of any one of these kinds leave 66 to 133 kB in the log.

**Cause.** A quota measures and refuses only events.

**What was tried.** Registrations and values were charged and refused as appends are. The log had as many bytes as before, since a namespace's room is renewed from counts of the disks, which have only events. Counting them there too would not make a fix:

- These records go by the default namespace's retention, and nothing that their tenant does removes them. A namespace that they had filled could register nothing, take no lock and save no cursor until they aged out, and for good if that retention is for ever. docs/namespaces.md promises that all of those go on at a quota.
- A refusal is a record so that it is final for every attempt. Without it, a conditional append at a quota would end as unknown.

**What is left to try.** Remove a namespace's superseded records below the checkpoints, by a floor of their own. That changes the map, the packs and the archive, whose restores replay those records, as does a shard that has lost every checkpoint. It was not built. Meanwhile such a tenant is refused first when a disk is nearly full, and nothing is lost.

**Its rank.** [An independent review](../reviews/of-what-no-system-can-do.md) agreed that this is an outage: appends may be refused, and nothing is lost. It stays a bug, since a tenant's share of the disks can be bounded.

**Test.** `TestEveryWriteCountsTowardsItsNamespacesQuota` is expected to fail.
