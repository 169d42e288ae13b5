# When gRPC callers suddenly abandon many more leases, the dead stay listed until that rate is usual

**Open.**

**How it shows.** A tenant has had few silent clients, and then ten or more fall silent in every half of a TTL, with no fault. Its writers hold those leases for `mass_silence`, for up to six TTLs, with the warning. No live lease is lost.

Such callers also get a hold after all nodes have been starved of CPU. Leases don't age while their writer doubts, so those that were abandoned meanwhile count as falling silent together when it ends. Status then failed for a further 10 to 50 s, with TTLs of 10 s. The same follows a restart of all nodes. And at two to four abandoned leases a second, about one new cluster in sixty has ten of its first fall silent at one moment by chance.

**Cause.** Take two runs that are the same until one moment. In the first, callers then begin to abandon leases. In the second, a rack fails little by little, and the same holders are cut off at the same times. The nodes get the same input in both. Promise 40 wants those leases gone, and promise 38 wants them kept. A live lease comes first.

**What was tried.** [A new tenant](bug-first-silence-taken-for-a-crowd.md) has no rate to depart from, so there a silence that goes on is taken for the usual one. That rule was not extended to all tenants, since any cluster with newcomers would then evict such a rack.

Callers that deregister avoid it, and so do Go clients that renew other leases.

**Test.** `TestSteadySilenceThatBeginsLaterIsNotHeld`, which is expected to fail.
