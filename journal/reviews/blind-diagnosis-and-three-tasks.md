# A blind diagnosis, and three tasks from the manual

An independent test, by a model that had not seen the project, used only the manual and the program's help and messages. It ran a build of 0.5.0-dev as processes on one busy machine, so it says nothing about speed.

## The diagnosis

Four clusters of three nodes each had one trouble. The test had [monitoring.md](../../docs/monitoring.md#why-is-it-slow), the metrics and the logs, and wrote down each answer before the next cluster began. It knew the four causes, and that each came once, so the last was easy to guess. Times include 50 s of start-up.

| trouble | answer | seconds | evidence |
| --- | --- | --- | --- |
| One node's syncs delayed by 80 ms | Right, with the node | 82 | 82 ms a sync against 0.5 ms, and the fault "slow disk" |
| 4% of one node's packets lost | Right, with the node | 70 | 3 to 4% resent to and from it, and none between the others |
| A hot stream | Right, with the stream | 68 | 743 of 911 events a second, and 7.6 times the next stream |
| 192 watchers of shards, back after 35 s | The cause was right, and **the reader wrong** | 70 | 7 MB/s of `watch` bulk bytes on each node, and slow appends from then on |

In the last, the test blamed one watch of every stream, since `sending much history` had `name=""`. That line has no client and no number of readers. The page now says what it means.

## The tasks

All three were finished.

| task | result |
| --- | --- |
| TLS, tokens, a quota, a dead disk, a backup and a restore | The restored cluster had the event that was read back, and the value, group, timer and namespace. |
| A Python worker with long tasks, delayed retries, timers and a drain | It worked at the second try. At SIGTERM a short task finished, and a long one moved to another member. |
| A rolling upgrade from 0.4.0, and then two of three nodes lost | None of 164 appends failed in the upgrade, and all were read after the recovery. |

The manual is mended where it stopped or misled the test:

| page | what happened |
| --- | --- |
| workflows | It said to give a timer `if_last`, and not which. With the event's own cursor, a stream that had a later event failed on every retry. |
| disasters | After the recovery, a plain read failed in every stream tried, even one begun later. |
| namespaces | The team's token could not use a group named outside its prefix, see its quota, or delete a stream as the quota's refusal advises. |
| security | Its `TIDELINE_ADDR` named one node, which was the one that died. |
| backup | It didn't say that the new cluster needs its own token or `--certs`, or how to carry tokens over. |
| groups | How to begin a drain had to be guessed from an example. |
| monitoring | `tideline_problem{kind="node_fault"}` was 0 on a node whose disk had been at fault for over a minute. |

## Found in the product

- After a recovery from one survivor, `read STREAM` fails with "every copy of these records is gone" until the loss ages out, though no write was lost. So does `--since` with a time after the recovery. `--last` works for new streams. With a long retention, that is most reads for a long time.
- `tideline groups` answers those gaps with "Add members, or retain events for longer".
- Status showed one history id after `recover`, and another once the empty nodes had joined. The log has only the first, and the manual doesn't explain it.
- While 0.4.0 nodes remained, `timer set` said "no such operation", and didn't name `upgrade finish`.

The second id is by design: a lone survivor begins another history when a node joins it, and the manual now says so. The messages are mended. The failure of `--since` was [fixed later](../bugs/restart-makes-a-loss-seem-later.md).
