# A package that had written to a later history went back to nodes that were given up

**How it showed.** After a `recover` without TLS, a Python client that had used the new history had its next append acknowledged by the two old nodes, which ran again while the new ones were down. The new history never gets such a write. [An independent review](../reviews/of-what-no-system-can-do.md) of [two histories that both serve](two-histories-serve-until-they-meet.md) found it, as the part of that which can be fixed. TypeScript did the same.

**Cause.** A package never learnt a node's history. The Go client does, and refuses an older one.

**Fix.** A successful gRPC or HTTP answer has the header `tideline-history`, unless the call named that history already. A package sends the latest back with each call, and a node whose map doesn't include it answers `UNAVAILABLE` (`guard/history.go`). That is the Go client's rule, to a descendant and never back or to a sibling, and the node applies it with the test that it has for cursors. It refuses only the caller, so it needs no signature. A cluster that has never been recovered or moved sends no header.

| choice | why |
| --- | --- |
| The name begins with the number of forks. | Answers to calls that were in flight together come in any order, and a bare id would let a late one take the client back. |
| Any answer counts, and the package then leaves a pipeline of an earlier history. | Renewals go by a second connection, so a lease could have been in one history and its holder's appends in the other. |
| A pipeline ends when its node's history changes. | It has only one header. A field in `Outcomes` would have been a second way to say the same. |
| The header is set when the answer is ready. | A call can wait at the survivor through the recovery. |
| Failures have none. | A stock gRPC client doesn't repeat a call once it has had a header. |
| A package still uses a node that names no history. | It may be of 0.4.0, in a rolling upgrade of a cluster that was recovered long ago. |

**What is left.**
- Nodes and packages of 0.4.0 know no such header, and behave as before.
- A node that has yet to hear of the recovery refuses such a client, which goes to another.
- After a mistaken `recover` without TLS, a package that reaches both sides moves to the recovery, while a Go client that has seen the parent go on stays there. If the operator then chooses the parent, the package must be restarted, as the manual already said.
- A new cluster at the same addresses refuses a caller that names a history, as it does one that names the cluster.

**Tests.** `TestPackages`: "superseded nodes" on real nodes, directly and behind HAProxy, and "later history" with a mock. `TestACallIsServedOnlyInItsHistoryOrALaterOne`, `TestAPipelineGivesNoOutcomeInAnotherHistoryThanItsHeaderNames` and `TestAnAnswerNamesTheHistoryInWhichItsCallEnded` have the node's side.
