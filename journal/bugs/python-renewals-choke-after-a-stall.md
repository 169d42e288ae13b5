# After a short stall, a process with many leases never renewed them in time again

**Fixed.** Both packages [renew in batches](../package-renewals.md), so a lease has no task, timer or call of its own.

**How it showed.** An independent test of the fix for [slow renewals](packages-drop-a-slow-renewal.md) held 5,000 leases of 10 s in one process, and paused all nodes for 5 s. 40 s later, on a healthy cluster, every lease was at risk. The process used a whole core, had 42,000 tasks, and had grown from 72 to 1,082 MB. The package without that fix recovered at once.

**Cause.** Each lease had up to six tries under way, each with an extra task, a wait and a timer. Once the event loop lagged by more than a try's deadline, no answer counted, and nothing backed off. A healthy renewal also cost about half as much CPU again.

**A first fix** undid the overlap in Python. A lease had at most two tries under way: one at the client's node, and one on a detour. Side by side, the same case then ended with no lease at risk and 210 MB, against 5,000 and 1,005 MB. A process that lacks the CPU for its renewals still falls behind: one that shared its core with compilers recovered from the stall, and later had all its leases at risk.

That was not enough, and Python [dropped a slow renewal](python-drops-a-slow-renewal.md) again. Python still choked with 7,000 leases, and TypeScript with 5,000.

**Test.** `TestPackages`, each package's "unanswered renewals", stalls 5,000 leases, and bounds the calls and the tries under way. Both failed before. The figures of real nodes are with [the design](../package-renewals.md#results).
