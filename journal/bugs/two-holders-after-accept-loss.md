# After `accept-loss`, a lock had two holders that both kept renewing

**Fixed.** No place in a lock's queue from before a shard's fork is renewed.

**How it showed.** An independent check of every promise let a waiter see the holder's expiry, which was then lost. Afterwards the old holder was first again, and the waiter ran too.

**Cause.** A waiter that has seen its turn come waits only for a renewal, in all three clients. That rests on a queue never growing at its front, which a loss breaks.

**Fix.** The writer refuses those renewals, so it holds for every client, older ones too. The places stay for their TTL, since a holder may run until then. To read the queue again in the client would not have helped one that was running already.

**Cost.** Contenders queue again, behind the old places' TTL.

**Test.** `TestNoPlaceInAQueueIsRenewedAfterALoss`. The script's copy gives `accept-loss` the `--lock-ttl` that was its default, since it can't list the queue otherwise.
