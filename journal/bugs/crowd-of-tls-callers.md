# With TLS, a crowd of callers that reconnected together never got back in

**How it showed.** After a restart of all nodes, none of 3,000 callers was connected 45 s later, and a new client couldn't connect either.

**Cause.** Handshakes were computed oldest first, even if the caller had hung up. Callers leave after 400 ms, so once the wait was that long, all the work was for nobody. The rules for callers had no back-off.

**Fix.** `transport/turnstile.go` serves the handshakes that the node has already answered, and then the newest. On Linux, one whose caller has hung up is dropped. A caller that has tried every node in vain allows twice the silence, up to 1.6 s, and the bench does so. That backs off without delaying a holder once the nodes are back, as a longer pause would.
An independent review then had 1,000 strangers that were answered send the rest a byte at a time. Their line was never empty, and no other handshake ended in 3 s, where oldest first had taken 50 ms. So one that has had 16 turns now goes last.

**Tests.** `TestAHandshakeThatComesByteByByteGoesLast`, `TestTheNewestHandshakeComputesFirst`, `TestNoHandshakeIsComputedForACallerThatHasLeft`.

**At Harborline's size.** These ran on five real nodes with TLS and tokens, on a 32-thread machine that other work had filled (load averages of 160 to 600). The bench had `herd.json`'s 20,000 watchers and 1,500 machines, but fewer appends and leases. All machines hung up for 5 s, and later all nodes were killed together for 3 s.

| callers | appends a second | caught up after hanging up | after the kill |
| --- | --- | --- | --- |
| Go client | 10,000 | 12.5 s | every append was acknowledged, within 17 s |
| gRPC | 500 | 5.8 s | every append was acknowledged, within 13 s |
| gRPC, twice | 10,000 | only at the end of the run | 13 and 5,334 of 898,000 appends failed, in the whole run |
| 19,000 bare TLS sessions, one connection each, with no back-off | none | | all were back within 20 s |

These four runs of the bench broke none of P1 to P5, lost no live lease, and owed no delivery at the end. In all of them both sides were starved: by the kernel's `schedstat`, the nodes' threads and the generator's each waited for a CPU several times as long as they ran. With 10,000 appends a second, gRPC already had waits of seconds before any fault, so those two runs don't show whether it gets back promptly with CPU to spare. Two earlier runs of that workload, one by each API, had under 4 cores in all, and generators that ran 41 and 65 s late. Over half of their appends failed. The Go client's lost 3 live leases. The gRPC one failed the check: 22 requests ended about 17 s after their deadlines. That was not traced to its end, but the bench's gRPC caller has no timer of its own for a request on a pipeline. The full 150,000 appends a second were not run with TLS.

**Cost.** In a crowd, a patient caller can be passed until its 10 s are over, and must then dial again. For 10 s after such trouble, a caller takes up to 1.6 s to leave a frozen node.
