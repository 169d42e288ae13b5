# While many clients fight over one name, a registration of it holds up its gateway's writes for seconds

**Fixed.** An overtaken write is now refused for good, and [made again at the end of the queue](../writes-say-what-they-replace.md). The claims are gone.

**How it shows.** In a story, rivals each register one name again as soon as they have their answer. A gateway registers it too, and then appends to that shard. In eight tries, the append waited for up to 80 ms beside 2 to 5 rivals, 2.2 s beside 20, and 4.9 s beside 100. Every call succeeded.

**Cause.** The writer [keeps a name for the registration that was overtaken](abandoned-registration.md), and turns the others away. They keep no place in line, and wait longer after each refusal. A client's later writes to the shard go in order, and a gateway is one client for all the callers of a token.

**What was tried.** No fix. Before, a registration stopped giving way after three refusals, and could then end its own retry's live lease, which is worse. In a line of claims, each whose caller had left would add half a second.

**Test.** `TestAGatewaysWritesDoNotWaitLongBehindARegistrationOfAContestedName`, a story.
