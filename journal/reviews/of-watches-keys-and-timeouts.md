# Review of crowds of watches, waiting keys and timeouts

An independent review of six fixes, and of the tests and checkers that changed near them.

**Found and fixed.**

- [An append that had timed out could be stored after a later one](../bugs/given-up-append-stored-late.md).
- [A late repeat could outwait its key](../bugs/late-repeat-outwaited-its-key.md).
- [The protocol between nodes had changed, and its version had not](../bugs/new-bytes-under-an-old-version.md).
- [A revocation ignored `Close`](../bugs/revocation-ignored-close.md).

**What held.**

- [Crowds of subscriptions](../bugs/crowd-of-subscriptions.md). 500 seeds passed with one visit and two allowances of one message in a turn. So did 3,000 random runs of two hubs and three tokens with tiny allowances, with jumps, endings, credit and congestion. They wanted no gap or repeat, no mark that falsely claims to be current, everyone live or told in the end, and nothing left over.
- The session protocol stays at version 2. An append, its repeat and a read worked between the command line of 272d62b and the present nodes, which refused a node of 272d62b. By reading, each side ignores the other's new fields, and a new code goes only to a client that asks for it. An older node or client keeps its own bugs: an older `restore` ignores the marks of unsure events.
- [Old suspicions](../bugs/broken-link-cut-timeouts-short.md). With two zones that had no link, a crash in either still cost appends about 70 ms, as at 272d62b.
- By reading only: [the waking stall](../bugs/waking-stall-taught-no-patience.md) and [the borrowed warning](../bugs/catching-up-drops-a-warning.md).

**A cost, measured.** [The short probation beside a stand-in](../bugs/stand-in-beyond-its-limit.md) does bring some flapping back. One node was killed every 15 s for five minutes, with 12 shards and every log at a limit of 200,000 bytes.
By reading, the extra changes are of followers: as a rule a writer moves home only after the stand-in has gone, and then the whole probation applies.

| nodes | epochs without the fix | with it | the fullest log without | with |
| --- | --- | --- | --- | --- |
| 4 | 37 to 66 | 190 to 213 | 270,000 | 225,000 |
| 5 | 27 to 50 | 124 to 141 | 313,000 | 224,000 |
| 7 | 21 to 38 | 75 to 92 | 334,000 | 228,000 |

**Changed tests and checkers,** by reading.

| change | verdict |
| --- | --- |
| L3, on drops | Stricter than at 272d62b. At ad4b8b0 it forbade every release, which nodes now do by design. It forgives a home whose disk has met any damage since it answered, even in other records. |
| The wait for a probation | Looser than at both, in one way: a departure in the first 5 s counts, which can double that shard's limit. The old count was wrong, since the documented probation follows that departure too. Later departures earn nothing, and all else still has 30 s. |
| Gateways in eight failovers | Stricter: the same limit, eight times. |
| Tests that demand again what had been let go | Stricter than at 272d62b. `TestExcess` still allows for second copies, and `subscribe` for a silence, which ad4b8b0 did not. Both are right to. |
| L1, for a repeat that comes before its registration commits | Looser than at 272d62b only by that repeat, which the guarantee counts as a renewal. |
| `knownbug.Expect` | Stricter. |
| Exits in the audit, the bench and chaos | Stricter: each exit is reported. |
