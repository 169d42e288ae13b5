# When gRPC callers begin to abandon many leases, as in a new cluster, the dead stay listed until that rate is usual

**Fixed.** Each such lease is [marked unheard](../unheard-leases.md) at its TTL, and status passes. Only its expiry is still late, as [the guarantees](../../docs/guarantees.md#leases-without-a-linger) say.

**How it shows.** Over gRPC and HTTP each instance is a client. A tenant is new, or has had few silent clients, and then ten or more fall silent in every half of a TTL, with no fault. Its writers hold those leases for `mass_silence`, with the warning. No live lease is lost.

In [a check from outside](../reviews/checking-the-fixes-from-outside.md), about three clients a second fell silent, and dead leases went up to 41 s late. With 6,000 leases they went up to 60 s late. `harborline.json` with `--api grpc` meets it from 5% of its scale. Since those runs, [each lease's share in a hold is limited](later-crowds-kept-the-dead.md): in a model of five writers with TTLs of 10 s they go up to 40 s late, also if all the holders started within a second, and so fall silent in waves.

Such callers also get a hold after all nodes have been starved of CPU, or restarted. Leases don't age while their writer doubts or is down, so those that were abandoned meanwhile count as falling silent together when that ends. After a power cut of all nodes, that hold lasted 41 s.

**Cause.** Take two runs that are the same until one moment. In the first, callers then begin to abandon leases. In the second, a rack fails little by little, and the same holders are cut off at the same times. The nodes get the same input in both. Promise 40 wants those leases gone, and promise 38 wants them kept. A live lease comes first.

**What was tried.**

- A rule for new tenants compared the clients that fell silent at one moment with those before and since. It cured most of these holds, but [lost live leases](rack-in-a-tenants-first-seconds.md), and was undone.
- We looked for proof in place of statistics, and wrote no code. That a holder's connection is still heard, or was closed, proves nothing: it may be a proxy's, which outlives the rack behind it and closes idle connections. An HTTP holder need keep no connection, and a node can't tell a proxy from a holder.
- Leases that were never heard after a restart or a doubt could be left out of the count. But a rack that is cut off in that time, as by the same loss of power, would then be evicted. So they still count.

Callers that deregister avoid it, and so do Go clients that renew other leases.

**Tests.** `TestSteadySilenceInANewClusterFailsNoStatus`, `TestSteadySilenceThatBeginsLaterFailsNoStatus`, and the four of `registry/crowds_test.go` in which abandoned leases "are marked".
