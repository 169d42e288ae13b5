# After a short stall, a Python process with many leases never renewed them in time again

**Fixed.** Overlapping renewals are undone in Python. No release had them.

**How it showed.** An independent test of the fix for [slow renewals](packages-drop-a-slow-renewal.md) held 5,000 leases of 10 s in one process, and paused all nodes for 5 s. 40 s later, on a healthy cluster, every lease was at risk. The process used a whole core, had 42,000 tasks, and had grown from 72 to 1,082 MB. The package without that fix recovered at once.

**Cause.** Each lease had up to six tries under way, each with an extra task, a wait and a timer. Once the event loop lagged by more than a try's deadline, no answer counted, and nothing backed off. A healthy renewal also cost about half as much CPU again.

**Fix.** A lease has at most two tries under way, as before: one at the client's node, and one on a detour. Side by side, the same case then ended with no lease at risk and 210 MB, against 5,000 and 1,005 MB. A process that lacks the CPU for its renewals still falls behind: one that shared its core with compilers recovered from the stall, and later had all its leases at risk.

**Left.** The overlap brought an older weakness down to 3,000 leases. Without it, the tester's Python process still choked with 7,000. TypeScript choked with 5,000, with or without its overlap, so that stays. Neither has an expected-fail test, since the size depends on the machine. [A bound on each client's tries](python-drops-a-slow-renewal.md) is the next thing to try.

**Cost.** Python [drops a slow renewal](python-drops-a-slow-renewal.md) again.

**Test.** `TestPackages`, "python/unanswered renewals", counts the tasks that each lease keeps while no node answers it. The choking itself depends on the machine's speed, so no test stages it.
