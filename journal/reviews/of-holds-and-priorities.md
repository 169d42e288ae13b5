# A review of backups' holds, of a lock's priority, and of two open bugs of `--max-bytes`

An independent review tried to break b26f3d0, b089efe and cbcfb27. It found no new bug in them, and fixed [one of the open ones](../bugs/limit-leaves-too-little.md).

## Holds

- With `--retention 1s` and steady appends, 75 of 75 runs of `tideline backup` were complete: 30 in a row, 24 in three overlapping series, and the rest with a node frozen, thawed or killed. Beside a frozen node each took 2.6 s, and not 0.3.
- The outside check's backup, paused for 16 s, lacked none of 651 events. Before, it had lacked all.
- With tokens, a tenant's admin that may read every name held nothing. A gRPC backup that stalled still held after 70 s, and one whose caller left let go.
- 300 random seeds passed with clients that take and release holds. That was a trial: the simulator's users still take none, since a new act changes every seed.
- By reading, a rebuilt map keeps its holds, which then lapse, and an old map has none. A full disk was not tried.

A stalled backup uses up the time that later ones share, until it is ended. Those may then fail, and say so. The documents now say this.

## A lock's priority

The lock tests passed without the right to raise priorities, on two cores with three busy programs in their cgroup. There the two new ones took about 20 s longer, as their commands started at nice 19.
With the program of b68258c, `TestACrowdOfWorkersKeepsALockWhoseLeaseIsRenewed` failed in its one run, and `TestAnUnprivilegedSupervisorStopsACrowdOfNewGroups` in five of six.
A command also has only that small share of a contended CPU to tidy up with after SIGTERM.

## Changed tests

| change | verdict |
| --- | --- |
| `TestAnOvertakenBackupFailsAndReplacesNoCompleteOne` | Stricter: it no longer takes a node's word that a limit was the cause. |
| `TestABackupNeedsNoEventsThatHaveOutlivedTheRetention` went | Right. One case demanded the bug, and the three that demanded a failure are all the test above. |
| `TestASlowBackupHasAnEventThatWasRetainedWhenItBegan` lost its mark | As strict. It fails with the nodes of b68258c. It and the test of steady retention passed four runs of four, two of them on two cores. |
| The helpers of the crowded locks take more processes | The older tests do and assert what they did. |

`TestAStandInKeepsToItsLimitWhileAHomeIsDown` fails as expected with each of 20 seeds.

## Promise 63

By reading, the documents' words on removal take nothing from it. A drain that is called off fails, `node remove` still warns of absent members (`cli/node.go`) and now refuses more, and a removed node's or a foreign directory is still refused.
That a removed node must be stopped, and not merely cut off, was assumed at ad4b8b0 too.
