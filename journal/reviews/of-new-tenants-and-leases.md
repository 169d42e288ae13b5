# A review of the rule for new tenants, and of the latest fixes to leases

An independent review attacked these fixes with a model of five writers, with stories, and on real processes.

## Found

- **The rule for new tenants lost racks that had been held before it**, for eight TTLs and again after a restart. It was narrowed, and [later undone](../bugs/rack-in-a-tenants-first-seconds.md).
- **A forwarder that tried one way after another told the writer nothing**, and a lease of 1 s expired. [Fixed](../bugs/renewals-lost-in-breaking-channels.md).
- **A registration could be overtaken for ever**, and held up its gateway's writes to the shard. [Fixed](../bugs/abandoned-registration.md).
- **A rack with very different TTLs loses its short leases**, with or without the new rule. It is the same as [fewer than ten clients](../bugs/few-clients-that-reach-no-node.md), and now has a test.

## Held

- The first case of the abandoned registration, on real processes: none of 100 holders over HTTP lost its lease, and none of 100 over gRPC.
- With the narrowed rule, the check from outside passed its schedules for repair and for the herd, and four slow links under leases of 1 s. That was before two small changes.
- With 60 leases abandoned in a second and no fault, five runs of six had no hold. In the other, appends waited over 300 ms on an overloaded machine, and 51 leases went late. A version in which one verdict of a crowd ended a tenant's newness had 1,789 late, and was dropped.
- Only read: the silence that runs from arrival, and the node that is cut off in two steps. A report of stuck renewals can't hold a lease beyond `--away-after`, and no way was seen for a tenant to cause one without a fault.

## Changed tests

| test or checker | verdict |
| --- | --- |
| `TestOneTenantCannotHoldAnothersExpiry` | As strict. With all tenants taken for one, it failed three times of three, on the other tenant's lease. |
| The simulator's L1, counted from arrival | Stricter: an earlier start, and 2 s for 2.5. |
| The simulator's L1, for an early repeat | Right. A repeat is a renewal, and it counts only from its arrival, for the lease that its key stored. |
| The simulator's own count of silent clients | Stricter: it only takes excuses away. |
| The audit's L1 | Stricter. `readBy` is lenient for any lease that was last heard during an absence, since the record doesn't say which node had the renewal. But it loosens only the new check of warnings. |
| The restored stories and unit tests | They add cases and bounds. |

## The checker from outside

Its L1 was unsound. Its recorder repeats some registrations after abandoning them. A repeat is a renewal, so its P5a wanted such a lease kept while its L1 wanted it gone when the record ended.
[outside-checker.patch](outside-checker.patch) passes over a lease only if an acknowledged repeat, sent before the lease was overdue, left it less than L1's own allowance. That is as strict. On three new records it removed four false alarms, and kept all 51 real failures.

The patch also mends the checker's self-test, which spoils a good record in many ways. One spoil added a renewal half a TTL after a lease was abandoned. If that lease went over half a TTL late, as promise 40 allows, the spoiled record broke no promise, and the self-test reported a miss. The renewal is now within half a TTL of the expiry. No check changes.
An independent review found that as strict. The record with the miss went from 54 of 55 to 55, and another stayed at 55. Three weakenings of P5a were noticed by the same spoils before and after.
