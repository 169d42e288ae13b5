# Registrations, values and refused conditional appends count towards no quota

**Open.** Rank 190: Registrations, values and refused conditional appends take room in the log and count towards no quota, so a tenant can nearly fill the disks with them.

**How it shows.** A reading of the manual found it. In a namespace with a quota of 10 kB, 300 writes of any one of these kinds leave 66 to 133 kB in the log.

**Cause.** A quota measures and refuses only events.

**What could be done.** Charge every record to its name's namespace. The log must then also give up old ones at the quota, or a full namespace could register nothing.

**Test.** `TestEveryWriteCountsTowardsItsNamespacesQuota` is expected to fail.
