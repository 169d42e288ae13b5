# While a node was down, a service's dead added up and were offered again

**How it showed.** An independent check of the promises found that a service which had lost over half of its instances, however slowly, offered dead ones by look-up, DNS and xDS for up to five minutes. In a story, ten of twelve died one by one beside a dead node, and eight of them were offered.

**Cause.** [The refill rule](../unheard-leases.md#who-gets-traffic) goes by the largest size that any mark states. While an absent node holds every dead lease, the marks stay, so the service's size of five minutes ago was compared with what is heard now.

**Fix.** A mark states its service's size only if over half of the service is silent, and was last heard within 0.4 of a TTL before it. Otherwise it states 1 (`registry/together.go`). Only the writer knows those times. The rule by which lists are made from marks is the same, so every interface and every released client follows at once.

| also considered | why not |
| --- | --- |
| Clients go by the size in the latest mark | One more death during an outage would drop all that were cut off. |
| Count all that were marked since the lease was last heard | The last dead of steady churn are then a majority. |

**A regression.** An independent test of this fix crashed or froze the writer during an outage, and lists were not refilled. A grace made the whole outage lapse in one sweep, which counted back only from its first mark. And the new writer took the noted, the unnoted and the just marked for three outages. A sweep now also counts back from its latest lapse. Leases that the writer has never heard count together, with those marked within 0.4 of a TTL before it began, which also count towards the size. So deaths in about the last TTL before a crash are taken for one outage.

**Cost.** Holders that lose the cluster over more than about a TTL, a few at a time, no longer refill their list. Marks still empty no service, so the last to die is offered while none is heard. Two of three that really die together are still taken for an outage. A sweep that marks a lease walks its service once.

**Tests.** `TestInstancesThatDieOneByOneAreNotOfferedWhileTheyAreHeld`, `TestTheDeadOfSteadyChurnAreNotOfferedOnceItEnds` and `TestAServiceThatShrinksIsNotRefilledWithItsDead`. `TestInstancesThatFallSilentTogetherRefillTheList` and `TestInstancesWithDifferentTTLsThatFallSilentTogetherRefillTheList` have the other side, with `TestAnOutageRefillsTheListThoughItsWriterFailsMeanwhile`.
