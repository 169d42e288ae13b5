# Four late changes to tests, and long tasks beside older features

A model that wrote none of them read these changes.

| change | verdict |
| --- | --- |
| A catastrophe's "whole" allows `member_change` about a removed node | As strict as before that problem existed. The scenario does start removed nodes, and the report then lasts a minute, which is longer than the wait. The excuse takes that kind alone, with a retired node's address. It doesn't ask whether that node was started, so only the tests of `member_change` would see a false report. |
| G6 skips deliveries with `TellsNoAttempt` | As strict. It is set only under `-upgrade-from`, whose one caller has three clients of 0.4.0, which have no attempts. Every other run still fails on an attempt of 0. Today's clients under that flag would be excused too. |
| The known bug of two slow nodes plays five clusters | Stricter: all five must settle before it counts as fixed. `begin` now adds `-seed` to a story's own, and no other caller gives it one. |
| Mutant 17d changes the staleness a few lines later | The same fault. The old place came before the assignment, and so changed nothing. Seed 6 catches it, by P4. |

## What was tried on real nodes

Go clients, direct and through the relay, recorded what they sent and got while nodes were killed, stopped, frozen and cut off.

| pairing | outcome |
| --- | --- |
| Long tasks (loans, drains, deaths, delays, parking) with trims, deletions and `recover`, on three nodes and on five | Nothing was skipped, out of order, held twice or tried too soon. |
| The same with a restore | [Failures passed to another event](../bugs/restore-moves-failures-to-the-next-event.md). |
| A backup across `recover` | It fails, says why, and leaves no file. |
| `node undrain` during faults, and a wiped disk straight after | Nothing was lost, and the waiting `node drain` says why it ends. |
| Repair of four disks in turn, with quotas, deletions and backups | Nothing was lost, and nothing deleted came back, there or in a restore. |
| The relay with revoked tokens, and with `recover` | Nothing was stored or delivered after a revocation. |

3,000 new seeds passed with the two late fixes to the counts of failures.
