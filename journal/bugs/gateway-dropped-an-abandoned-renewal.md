# A gateway dropped a renewal whose caller had just given up

**How it showed.** In [a run with starved clients](../measurements/starved-holders-and-nodes.md), 31 leases expired though a renewal had reached a healthy node's gateway in time, 0.1 to 5 s before.

**Cause.** The documents advise a sixth of the TTL as a renewal's deadline. A caller that is short of CPU spends that before the call has left, so it arrives with no time left, or with its cancellation right behind. The gateway then never asked the writer.

| option | outcome |
| --- | --- |
| Ignore a short deadline. | Not built. The caller would get no answer by its deadline, and every renewal would pay for a second context. |
| **Send it again, with nobody waiting, if the call ends for want of time within 500 ms of its arrival.** | Chosen. A renewal that succeeds pays only a look at the clock. |

**Fix.** `Renew`, `RenewMany` and `RenewPipeline` do so (`gateway/abandoned.go`). Those renewals count towards the token's limit. A node that has just been frozen drops them as before, since it would revive holders that died meanwhile.

**A wrong guess.** I first left pipelines out, since their timeouts count from arrival. The same run then still had 14 such expiries, and a trace of a third showed that all of its 12 were pipelines that had been cancelled just behind a message. With those fixed too, a fourth run had none: every renewal at a gateway reached its node's session. It still lost 131 leases, of holders that stood still for 47% of the time.

**What remains.** A repeated registration or lock call also renews, and is still dropped if it is abandoned: repeating either could make something new.

Nor does a renewal count if it is dropped before the gateway has it. An independent test sent 30 of each kind to healthy nodes on busy cores, and counted the revivals:

| the call | HTTP | gRPC |
| --- | --- | --- |
| has 1 ms left | 30 | 29 |
| has 1 µs left | 30 | 0 |
| has 5 s, and is closed or reset at once | 4 | 8 |

The HTTP server refuses every POST whose caller has hung up, which also keeps a thawed node from reviving the dead (`web/meter.go`). The gRPC losses were not traced. They are probably the library's, which ends a stream without handing over its message.

**Tests.** `TestARenewalReachesItsWriterThoughItsCallerHasGivenUpUnlessTheNodeWasFrozen` and `TestARenewalReachesItsWriterThoughItsPipelineIsCancelledJustBehindIt`.
