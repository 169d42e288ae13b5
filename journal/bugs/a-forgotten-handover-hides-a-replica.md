# After a handover that every node has forgotten, its stand-in passed for a node without records

**Fixed.** The two checks below now treat a planned epoch like the open one.

A [handover](../handover.md) begins an epoch before the epoch store has it, and only memory knows the difference.
If those nodes then lose power, the map still shows the old epoch as open. A stand-in of the new one holds acknowledged records, and only the plan names it.

| check | what went wrong | story |
| --- | --- | --- |
| A removal refuses the second replica of an epoch. | With the new writer removed, the stand-in was removed without `--force`, though it had the last copy. | `TestTheSecondReplicaOfAForgottenHandoverIsNotRemoved` |
| A disk remembers its damage until it is made up for. | The stand-in forgot that it had lost a record of that epoch, so `vouch` accepted it. | `TestDamageToAForgottenHandoverIsRemembered` |

[An independent review](../reviews/hedges-and-handover.md) found both by reading, and each story failed before the fix. No release had the bug.
