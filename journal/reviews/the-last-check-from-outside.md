# The last check from outside

An independent check ran each node as a process with its own network namespace and ext4 file system, recorded what clients sent and got while nodes failed under load, and held the record to [the promises](../../docs/contributing/promises.md). [The patch](outside-checker.patch) has the changes to the checker since b18acb5, with its manual. The implementation was read only to trace failures.

**No run lost an acknowledged write, gave a wrong read or watch, or ended a lease early.** That includes TLS with tokens, packs, the archive, groups, locks, values and the upgrade from b18acb5.

| found | promise | now |
| --- | --- | --- |
| SIGTERM took over 15 s while a gRPC or HTTP member was leaving its group, in two runs. | 48 | [Fixed](../bugs/leaving-member-held-up-the-exit.md). |
| In a storm of restarts and partitions, five nodes let 155 appends through in 10 s at a rate of 10. The bound is 150. | 89 | [Open](../bugs/faults-let-more-than-the-rate-through.md). |
| After a change of epoch 2 to 3 s after a join, the newcomer's stream waited 8 to 9 s for another member, which was dead. That happened in two runs. | 79 | [Fixed since](../bugs/newcomer-waits-for-a-dead-member.md). [The design](../consumer-groups.md#who-gets-a-stream) waited for any member that may have had the stream. |
| An acknowledged event came again when a join and a change of epoch fell together, in four runs. Delivery is at least once, so nothing was lost. | 78, by the rule as first written | [Open](../bugs/join-in-a-failover-repeats-events.md). |
| With `--pack-after 2s`, trimmed events stayed on the disks for 44 to 58 s. streams.md said 12 times that flag. | 27, for short times | [Measured](../measurements/slow-purge-under-load.md), and the page is corrected. |

## The machine and the load

The check had five cores of a shared machine, and other work took up to two of them. Nodes ran with `GOMAXPROCS=6`, so they applied in parallel. Mostly two clusters ran at once, each with five nodes, 32 shards, 400 to 600 appends a second, 150 to 400 leases and 166 watchers. The checker's default is 1,200 appends a second and 400 leases.

A node's most starved thread waited for a core for 0.2 to 0.7 s of each second, at the median. So these runs say nothing about the speed of a failover, beyond the checker's bound of 5 s.

## The runs

| commit | passed | failed |
| --- | --- | --- |
| 2d3205d8 | calm, tls | partitions, processes, storm, disks, a first trial with TLS, archive, commands, doctor |
| 6f275dcd | | packs |
| c66b32bb | disks, processes, dead, zone, flips, clients, minority, minority-long, one-client, rack, detour, blips, two-links, random on three nodes with the archive, commands, doctor | partitions, packs, bucket, trim, groups, upgrade, one calm run, two earlier runs of commands |
| 8efa1bb0 | herd, starved, storm at the default load | |
| cf838e08 | tls, upgrade, bucket, trim, commands, doctor (104 of 104) | groups, archive |

Three small changes to behaviour came after cf838e08: 60c4033d, dc95598a and f7d9af0e. These runs don't cover them. The schedules overloaded, narrow, repair, ring, split, flips-trim, six-clients and rack-third were not run.

Six more runs ended on mistakes in the checker's new steps, and two of those, both of the upgrade, were then judged by b18acb5's rules, which know no marks. They count for nothing.

### What the new schedules do

| schedule | beside the usual load | evidence that it happened |
| --- | --- | --- |
| tls | Tokens are made and revoked all the while. | 2,050 probes of revoked tokens, and 99 MB packed during the faults. |
| packs | Trims, namespaces, bad disks, and a restore. | 208 MB packed and 141 packs copied during the faults. |
| archive, bucket | The disks keep 5 s. The archive is a directory or SeaweedFS, and a new cluster is restored from it. | Over 14,000 reads of the archive during the faults, and 3,000 in the read-back. |
| groups | Members join, leave, die and fail events, beside locks and values. The three above have these too. | 60,126 checks that one member has a stream, 896 turns and 4,347 acknowledged values. |
| upgrade | b18acb5's client and nodes run under faults, and then the new nodes do. | 7,473 reads of the archive since the last restart. |

**Two of the new tests were changed after failing runs.** The rule for a group's repeats now allows a join during a change of epoch, and `groups` has more leases. The table of promises goes by the rules as first written. [An independent review](recovery-races-and-eras.md) of the checker lists what it does not catch.

### Each failure, traced

| failure | cause | evidence |
| --- | --- | --- |
| Status never passed, and appends waited, in the first four schedules | Starvation | Two clusters ran at the default load. Five nodes together got 0.7 to 0.9 of a core, and the recorder itself stalled for 22 to 49 s. P and D held. With its cores back, the cluster in `starved` recovered in 1 to 9 s. |
| L1-late and L1-dead: lapses up to 4.5 s after the TTL, in packs, bucket, groups and one calm run | Starvation | For all but one lease, nodes logged `holding expiry reason=paused` within seconds, which promise 40 allows. For that one, 2.8 s late, the logs show only waits of 200 ms for a core, so its cause is likely and not proved. |
| L4-serve: one keyed append took 5.2 s under packet loss | Probably starvation | A thread waited for a core for 977 ms of one second of that fault. |
| D-linger, L and D-purge in the first trial with TLS | Starvation, beside two other clusters | Leases with a linger of 0 were marked, as guarantees.md says of a node that is behind on handshakes. One node kept its packs, which fits [a bug since fixed](../bugs/one-slow-save-held-up-deletion.md). Neither cause was proved, and neither failure came again. |
| X-term, twice | The product | The stacks, and a test that reproduces it. |
| D-rate, and D-purge in packs | The product | See the first table. Every removed event was gone within 15 s more. |
| D-group-repeat, four times | The product | In each record a member had joined within 3 s, and the epoch changed. The last also fails the changed rule. |
| D-quota: one append beyond the quota's margin, about 3 s after status had passed at the end of a storm | Not traced | Promise 68 allows it while a namespace is counted again after restarts. The record can't show whether that was so. |
| L2-rack in the first `groups` | The checker's new schedule | About eight holders with short leases were cut off, and promise 38 takes ten. It now has the leases of `flips`. |
| X-cover: a search of the disks missed events that were kept | The checker | Packs are compressed. The payloads are now random, and all are found. |
| `commands`: DNS didn't say REFUSED | The checker | The changelog makes that NXDOMAIN. The check now wants that, no records, and REFUSED for other domains. |
| `commands`: a restore from the archive was refused, twice | The checker | It named no valid cluster, and then no era after a drill. |
| `doctor` missed L1-dead and D-cond | Its choice of what to spoil | It removed the mark of any lease. With a TTL of 10 s the expiry alone meets L1-dead, and L1-late catches it instead. There is now a case for each. For D-cond it could pick a fenced append, which has no condition. |
| The upgrade: D-revision, and two read-backs that differed | The checker | b18acb5's updates have no revisions, and leases lapsed between the read-backs. The same record passes once those are allowed for. |

## Each promise

"Held" means that the checks named in the promise were used and never failed. The last column says what they left out.

| promise | result | notes |
| --- | --- | --- |
| 1. faults cost only time | held | |
| 2. old or empty disks catch up | held | |
| 3. saved data is never lost | held | |
| 4. synced on two replicas | held | Power cuts dropped unsynced writes. |
| 5. one fixed position | held | |
| 6. no dirty reads | held | |
| 7. three outcomes | held | |
| 8. retries make no copy | held | |
| 9. producers | held | |
| 10. a resent append's "unknown" | held | |
| 11. idempotency keys | held | Keys with marks were repeated after up to 220 s. |
| 12. a repeated registration | held | |
| 13. a shard is one order | held | |
| 14. one client's order | held | |
| 15. batches | held | |
| 16. conditions and heads | held | Heads outlasted their events by seconds. 30 days can't be waited for. |
| 17. registry writes, cursors and fences | held | |
| 18. retention | held in part | Not checked: `--max-bytes`, and the confirming of a change. |
| 19. one outcome on a pipeline | held | |
| 20. sealed epochs | held | |
| 21. one writer in an epoch | held | |
| 22. no write without a quorum | held | |
| 23. deadlines | held, but for the bug under 48 | By the code, that handler also ignored its deadline. No record showed it, since callers keep their own. |
| 24. true staleness | held | |
| 25. linearizable reads | held | |
| 26. one state, or an error | held | |
| 27. removed events | **broken for short times** | Hidden at once, and gone from the disks within a minute, but not within 12 times a `--pack-after` of 2 s. The default of two hours was not tried. |
| 28. exact watches | held | |
| 29. resync | held | |
| 30. no needless resync | held | |
| 31. snapshots | held | |
| 32. the pulse of a watch | held unless starved | |
| 33. wrong cursors | held | |
| 34. no early expiry | held | The earliest mark or expiry came 13 ms after its TTL. |
| 35. expiry is final | held | |
| 36. no expiry storm | held | Only warnings: a few leases of 1 s went while the recorder stalled, and three at the end of their stated lingers. |
| 37. holders with a minority | held | With one client, and with 12 and 24. |
| 38. a rack's outage | held | |
| 39. leases after a power cut | held | |
| 40. lapses on time | held unless starved | See the failures above. |
| 41. the dead are marked or warned of | held | |
| 42. a Go lease that says Held | held | |
| 43. `register --if-absent` | held | Not checked: registering again without that flag. |
| 44. shards serve through one fault | held unless starved | To a bound of 5 s. "A fraction of a second" can't be judged on this machine. |
| 45. recovery with no operator | held unless starved | |
| 46. going round by another node | held | |
| 47. the pulse of a pipeline | held | Only through callers that rely on it. |
| 48. exits and SIGTERM | **broken, and fixed** | Held in the runs after the fix. |
| 49. founding, replacing and retiring | held | Not checked: a second `init`. |
| 50. rolling restarts | held | |
| 51. shards leave a sick node | held | |
| 52. full disks | held in part | One disk, briefly. Not checked: all disks full, or a start on one. |
| 53. damage | held in part | Never served, from logs or packs. Not checked: the scrub's period. |
| 54. renewal churn | held in part | 288,000 renewals added nothing to the log. No run was long enough to show flat costs. |
| 55. the herd | held | 20,000 watchers, at 500 appends a second. |
| 56. Harborline's load | not checked | It doesn't fit in five shared cores. |
| 57. no separate service | held | |
| 58. status | held in part | For faults of a node or a link, and for the next disk as soon as it passes. Not every problem in the table. |
| 59. status without a quorum | held | Not checked with tokens. |
| 60. `vouch` | held in part | Not checked: its refusals. |
| 61. `/readyz` and `/healthz` | held | |
| 62. two bad disks | held in part | Reported, recovered, no position reused, and a resync. Not checked: sibling histories and `--above`. |
| 63. drains, removals and copies | held in part | Not checked: new addresses, and another cluster's directory. |
| 64. backups | held | Taken during faults and compared. Those that were restored were taken afterwards. |
| 65. DNS and the resolver | held | Not checked: answers too large for DNS, and names that look alike. |
| 66. a named watch | held in part | To a file. Not checked: with a COMMAND. |
| 67. sizes | held | |
| 68. budgets and quotas | held in part, with one failure not traced | A quota refused only its own namespace. See D-quota above. Not checked: floods against a token's budgets, which need cores of their own. |
| 69. the limit of state | held in part | Values were refused, replaced and removed there. Not checked: renewals, expiry and keys. |
| 70. loopback and hosts | held | |
| 71. TLS and tokens | held in part | Not checked: the nodes' own calls without a certificate. |
| 72. rights | held | Also at every node during faults. |
| 73. revocation | held | Also at paused, cut-off and restarted nodes. Not checked: descendants, and `recover`. |
| 74. secrets and modes | held in part | Not checked: reloading certificates. |
| 75. a group skips nothing | held | By Go, gRPC and HTTP. No group was overtaken, so gaps are not checked. |
| 76. a group's order | held | Not checked: retries of parked events. |
| 77. one member at a time | held | Members died, dawdled and were cut off. None was frozen. |
| 78. no needless repeats | **broken** | See the first table. Not checked: which streams a join or a leave moves. |
| 79. only its own streams wait | **broken** | See the first table. A stream that failed for ever held up no other to the end of the run. No rule bounds these waits. |
| 80. turns at a lock | held | |
| 81. holders stop in time | held | Also `tideline lock`, frozen and killed. |
| 82. values | held | Also with a retention of 20 s, and after restores. |
| 83. watches of values | held | |
| 84. listings | held | |
| 85. times | held | |
| 86. trims and deletions | held | |
| 87. namespaces | held in part | Each kept its own retention, and a restore kept one. Not checked: nested ones, and a longer retention. |
| 88. quotas | held in part | Not checked: that one which trims does so in time, and the resync for it. |
| 89. rates | **broken once** | By 3%, in a storm. See the first table. |
| 90. archived events | held | Not checked: nodes with private directories. |
| 91. a failing bucket | held | It hung and reset under load, with power cuts. Damage was tried on an idle cluster. |
| 92. removal from the archive | held | Searched in a directory, and not in a bucket. |
| 93. restores from the archive | held | |
| 94. a copy of the disks | held | On an idle cluster, with the original stopped meanwhile. |
| b18acb5's data opens whole | held | Made under load and faults, then packed, archived, read by both clients, and consumed by a group. |
| b18acb5's programs keep working | held | One recorder with that Go client ran through the upgrade. Its own HTTP caller had to be told to ignore new fields. |
