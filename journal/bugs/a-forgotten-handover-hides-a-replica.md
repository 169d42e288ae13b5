# After a handover that every node has forgotten, its stand-in passed for a node without records

**Fixed.** The two checks below now treat a planned epoch like the open one.

A [handover](../handover.md) begins an epoch before the epoch store has it, and only memory knows the difference.
If those nodes then lose power, the map still shows the old epoch as open. A stand-in of the new one holds acknowledged records, and only the plan names it.

| check | what went wrong | story |
| --- | --- | --- |
| A removal refuses the second replica of an epoch. | With the new writer removed, the stand-in was removed without `--force`, though it had the last copy. | `TestTheSecondReplicaOfAForgottenHandoverIsNotRemoved` |
| A disk remembers its damage until it is made up for. | The stand-in forgot that it had lost a record of that epoch, so `vouch` accepted it. | `TestDamageToAForgottenHandoverIsRemembered` |

[An independent review](../reviews/hedges-and-handover.md) found both by reading, and each story failed before the fix. No release had the bug.

**Two of these stories need a fitting seed.** Those that use `forgetHandover` timed out with `-seed 1` and `-seed 2`, and did so at f050fa20 too. The staging is at fault. It fills the leader's disk to keep the leader from being the stand-in, but that node then gives up the lead, and the next leader may be chosen. The story keeps the handover from the leader, and the records from the other follower, so nothing can acknowledge its event. Of seeds 0 to 11, just the six in which the stand-in led timed out. In each of those, the event was acknowledged once the messages passed and the old writer was back. The stories now say so at once. CI plays seed 0, which fits.
