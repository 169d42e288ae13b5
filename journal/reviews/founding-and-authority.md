# An independent review of founding, recovery, the upgrade and tokens

It had the code open, and ran three to seven real nodes on four cores of one machine, in a network namespace with nftables for partitions. Go programs built from this tree and from b18acb5 appended to eight streams and watched them. Afterwards each stream was read back, and compared with every acknowledgement and delivery.

The protocol held: no run lost an acknowledged event in silence, or gave a watcher a jump without a resync. The faults were at its edges, where one feature meets another or an old program.

## What it found

| finding | how it showed | now |
| --- | --- | --- |
| **Lost data.** History that was written while no token was live belonged to no tenant. | After `restore --certs`, the first token's flood erased all 8 streams of another tenant under `--max-bytes`. | [Fixed](../limit-and-tenants.md). |
| **Lost data.** A map from b18acb5 got its list of tenants only at the first write. | Nodes that were upgraded with a new limit trimmed all 8 streams before then. | [Fixed](../limit-and-tenants.md). |
| **Lost data.** b18acb5's `backup --certs` reads the shards itself. | At cluster version 2 it exited 0, and its file had no times or headers. It knows no fences either. | Fixed: nodes refuse its reads. Nothing else marks a backup, so any old program's read of a whole shard with its unsure records is refused too. |
| **Wrong answer.** A restore put its floor above every fence, up to 2^60. | One tenant's fence of a time in nanoseconds took every shard there, and a second restore gave out the same five incarnations again. | Fixed: no fence moves the floor. |
| **Wrong answer.** A backup ignored a saved cursor's history. | A sibling's cursor was restored as the shard's end, and skipped three events with no resync. | Fixed. |
| Two `init`s at once, on two halves of one `--join`. | Both exited 0, with a cluster each, in 2 runs of 2. | Fixed: one cluster, in 2 runs of 2. |
| A mistaken `recover` on one node that was cut off. | When the link returned, the four working nodes exited, and advised emptying their disks. Status counted their shards for the lone node. | Fixed: they go on serving, and status keeps the sides apart. |
| Two crashed voters that a recovery had given up started again, and their notes proved their disks. | They elected a leader before the survivor answered, passed for a side that works, and acknowledged appends that the cluster never got, in 4 runs of 4. | Fixed if they hear of the recovery within 2 s of starting, on disks from before the fork. Otherwise they still serve apart, and status fails. The rule has a story, but no model. |
| Requests about tokens went only to advertised addresses. | Through a tunnel, a leaked token could not be revoked. | Fixed. |
| `upgrade finish` through a tunnel, beside another cluster. | It failed, and called the nodes an old release. | Fixed. |
| A query that is not UTF-8. | It got a 500, which means that the write may have taken effect. | Fixed: 400. |

These limits remain:

- A thief of an admin's token can revoke it with `--descendants keep`, and give a new token its name. Revoking that name's descendants then misses the thief's. The stolen token stops working, and `token list` shows the rest. [The docs](../../docs/security.md#tokens-that-it-has-made) now say so. Forbidding `keep` to a token's own line would close it, but no admin could then rotate its own token.
- A cursor that a b18acb5 client makes after a recovery names no history. A newer client takes it for one from beyond the fork, so it gets a resync, and the events since the recovery again. The code does the same after a move of the whole cluster. Such a client also followed a mistaken recovery, away from the side that worked.
- If a cluster is moved by copying its directories, and the old machines start again, both serve. They gave one offset to two events, and each side's own status was clean. Only a status that asks both sides fails. The manual now says to wipe the originals.

## What held

| area | what was run | result |
| --- | --- | --- |
| `init` | 4 races of overlapping orders, 2 orders to three wiped nodes beside three live ones, and 25 with founders killed within 250 ms of the command's start. | One cluster each time. Only one of the kills came early enough to fail the command. With the live nodes frozen it founds a second cluster, as documented, and status says so. |
| `recover` | 20 in a row of five, on three to six nodes under load, some with a survivor killed meanwhile or the lost disks coming back. One each from a current and a stale disk, with a named consumer. | Every missing event lay behind a reported gap. No position was used twice, and incarnations rose. |
| Siblings | Two recoveries from one disk, with the higher floor first and last. | Cursors of the parent and the sibling got one resync, by watch, prefix watch and HTTP. A b18acb5 client got a resync or an error. |
| `--above` | Seven nodes lost two voters under load. | Six streams of eight stayed in service, and their old and new watchers saw no resync. |
| Moves | 34 on three to five nodes under load with tokens: one node, most, all, swapped and rotated, some with an old disk, most with a crash midway. | None of 36,470 acknowledged events was lost, no watcher resynced, a lock stayed held, and revoked tokens stayed revoked. |
| | 8 with an old copy among the moved disks, while the only other holder of some writes stayed away. | Those shards waited, and had all 320 writes once it came. |
| | Copies beside their originals, and `recover` on one or two moved disks. | The copies exited. Cut off from the originals, they became a history whose cursors neither side took for its own. |
| The upgrade | From b18acb5 with TLS, tokens, zones, a crash, a key, a lease and a named watch: once after a rebuild, once by SIGKILL, and once node by node against the instructions. | All 25,839 acknowledged events were at their positions. Old programs ran on. Times and headers survived a restore, and backups by ad4b8b0 and b18acb5 restored. |
| Old names | Every flag, and the JSON keys of 16 answers, and the metrics. | Only what the changelog lists is gone. |
| Revocation | 12 with descendants, beside nodes that were cut off, frozen or stopped. | After the 11 that returned, none of 275 requests was served. One had no leader, and gave its outcome as unknown. |
| The cost of authority | 20 losses of the leader or a voter, by kill, SIGTERM, freeze, cut and wipe, on three and five nodes, with tokens and without. | The longest wait of an append or a renewal was 0.22 s with tokens, and 0.23 s without. |
| | 13 broken links, repeated freezes, double faults and power cuts, likewise. | 0.31 s and 0.26 s, but 0.55 s and 0.31 s after a power cut. Each was run once. |
| `/readyz` | 99 disks in turn under load, each as soon as the last was ready: wiped, swapped for an old copy, or without their log or checkpoints. | None of 179,774 acknowledged events was lost. |
| Zones | Six nodes were given zones, then others, under load. A zone's disks were wiped three times. | None of 14,760 was lost. |
| The scrub | Rot at the start, middle and end of a log, with a period of 10 s. | Found within 2 s, and never served. |
| Consumers | 70 runs of `watch --name -- COMMAND`, with failing commands, five kinds of signal and crashing nodes. | None of 6,335 events was skipped. |
| Input | 35 HTTP bodies and queries, 28 forms of `append`, 40 DNS questions, and the earlier field trials of input, zones, certificates, probes, tunnels and endpoints. | Only the query above. |

After the last of these fixes, ten more recoveries, the revocations, ten losses of a node and an upgrade were run again, with the same results. The longest wait was then 0.11 s with tokens and 0.62 s without, with five clusters on the four cores.

## Not tried

Wrong clocks, separate machines, links with delay, gRPC callers other than the HTTP gateway, and any load near Harborline's. The logs were a few megabytes, so repair took seconds and the scrub's pacing was not tested. SIGHUP still ends a node or `register` without a handover, as it did in b18acb5.
