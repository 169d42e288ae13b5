# A review of the tests of remade states, purges, quotas and restored doubt

Each test in the table was read against its old form, and run once. All pass. The mutants were read, not run.

| change | was the old one wrong, and is the new one as strict? |
| --- | --- |
| `TestACursorFromASiblingHistoryGetsOneResync` confirms the recovery before its backup. | The old one loaded a saved cursor from a restore of state in doubt, which is now rightly refused. No assertion has gone. But it no longer covers a sibling's cursor in a backup from before the confirmation. Confirming in the restored cluster would have kept that. The cursor was saved after the recovery, so the source serves it and only the restore doubts it. |
| `TestARestoreDoesNotPassStateInDoubtForSure` | Stricter: it demands `ErrLost`, and absence after the confirmation. Its `eventually` would pass a brief wrong answer just after the restore, where the old one judged the first. It asks only for an absent key. On real nodes, twelve values that had gone back were refused too, with another number of shards and after a restart. It misses that a value which is written again stays refused. |
| Six tests are no longer expected to fail: events from before a purge, a quota without a quorum, the two of rates, unreadable files after a restart, and a deletion whose writer crashes. | Their bodies are unchanged, so they are stricter. |
| `meterWith` refills its buckets. | Needed, since buckets now begin empty. `TestAnAppendAllocatesNothing` still demands admitted appends. |
| `remakeState` waives only lost records. | Stricter. |
| The mutant N2a | It follows the code, and means the same. |
| Promise 89 loses its exception, and N2 the words "at once". | Both are stronger. |
| The page on namespaces allows a hold of 10 s after a restart of all nodes. | Weaker than the old release's 1 s, and it understates the cost. A rolling restart also holds appends, and then refuses them, in a nearly empty namespace. |

`TestAppendsWithinTheirLimitsOutlastAnyOneMachine`, which was only read, is meant to guard the other side. It restarts one node every 25 s, with little to count. So it misses two regressions that real nodes show: a slow count leaves a quota no room, and restarted idle nodes take a busy one's share of the rate.
