# Parked events failed a restore into fewer shards

**Fixed.** A group keeps 2.5 MiB of parked entries in each new shard, and goes on from the first that doesn't fit. It then gets later events again, handled ones too, and the restore says so.

**Cause.** A group's progress in one shard is imported as one record of at most 4 MiB. Only its backlogs were bounded. Sixteen shards with 1,024 parked events each, and the longest names and errors, made 10.3 MB.

**Not chosen.** Importing in several records would keep them all parked. But the next backup would have them as one entry, which no restore could import.

**Test.** `TestTheParkedEventsOfManyShardsFitOneOrAreDeliveredAgain`.
