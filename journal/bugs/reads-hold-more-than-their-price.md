# Watches, look-ups and renewals could hold far more memory than they were charged.

**How it showed.** In an independent review, 200 watches of a whole shard, charged 2 KiB each, held 2 GiB. Look-ups by prefix over gRPC held three to four times their price. The third case below was found by reading.

**Causes, and fixes.**
- The name in a whole shard's filter was neither used nor checked, but it was kept. So were unknown fields, and a renewal's instance, while a request waited. Now any request about a shard that isn't a write is refused beyond 1 KiB.
- A look-up by prefix was charged as one call, and makes one for each shard. It now takes 512 bytes for each from its caller's room for answers, and waits for that room like any large answer.
- Renewals and reads wait a second for a confirmation that doesn't come, and any number could. They now share 64 MiB by token (`node/confirm.go`). Beyond that they are told at once to try again. A renewal has reset its timer by then.

**Tests.** The stories `TestAReadOrARenewalCannotCarryBallast` and `TestOnlySoManyRequestsWaitForAConfirmation`, and `TestALookUpByPrefixIsChargedForEveryShard` in `client`.

**Cost.** With 256 shards and the default budget, about 2,700 look-ups by prefix of one token run at once on a node, and the rest wait.
