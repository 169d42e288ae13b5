# Review of the tests changed with the fixes to groups and clients

I read each change against a2e46cfa. I ran the simulator's stories of groups, which pass, and real clusters through a rolling upgrade, kills and pauses. I did not run the packages' suites, the balancers' tests or the mutants. No script of these fixes was adapted.

| change | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| G1 wants a notice for each event that is passed | Yes: any earlier gap excused all later ones. | Stricter. The later removal of `!f.counted` is harmless, since a counted event needs no excuse. |
| G5 is added | There was no such rule. | Stricter. It excuses any member whose registration has ended, so it can't see a repeat after a clean leave. |
| `TestAJoinDuringAFailoverRepeatsNothing` is no longer expected to fail | No. | Stricter. With joins, leaves and faults, a2e46cfa repeated 49 of 14,689 events, and the new release none of 48,018. |
| The guarantee on repeats | It admitted a bug. | Stronger for joins. It needs new members: those of a2e46cfa repeated 84 of 12,933 events through an upgrade and faults. The page no longer says that a failover alone repeats nothing, though promise 78 does. The packages' members, whose leases end with their node, repeated 91 of 10,101. |
| The packages' test of calls that reach no node drops `lock` | Yes: the reference says that a lock waits through any outage. | A test of waiting replaces it. But a wrong address is now never reported: `tideline lock` only says that it is waiting, where it used to name the refused connection. |
| A contender that gives up is waited for | No: the behaviour has changed, and the manual says so. | Weaker, as it must be. Its limit of 120 s is under the TTL that the TypeScript test's holder has. |
| `update` is repeated after an unknown outcome | Yes, since an equal state no longer counts as success. | Slightly weaker: needless unknown outcomes would pass. Under faults 2 of 2,151 updates ended so, and the rest read back rightly. |
| `startNginx` is split out; other tests and a mutant's story are added | No. | As strict. No test freezes a node behind nginx, where an HTTP member now stays pinned to it. |

Promise 79 was not changed, but an event with a line break now ends every `consume` that runs without `--json`.
