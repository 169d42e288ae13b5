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

**Tests.** `TestARenewalReachesItsWriterThoughItsCallerHasGivenUpUnlessTheNodeWasFrozen` and `TestARenewalReachesItsWriterThoughItsPipelineIsCancelledJustBehindIt`.
