# A test of holds made its calls one after another, and outlasted its own leases

**How it showed.** `TestAHoldCoversTheGatewayAndShowsEverywhere` failed once in `make race`, at a load average near 90: the first renewal of a 6 s lease was refused as expired.

**Cause.** Not proved, since the test kept no times. It made twelve registrations and then twelve renewals, each waiting for the last. It failed about 12 s after its cluster had formed, and a node logged that it had been paused.

**Fix.** The registrations go together, and so do the renewals. A refused renewal still fails the test, and now says how long it had been. The TTL and all that the test wants are unchanged, as is the system.
