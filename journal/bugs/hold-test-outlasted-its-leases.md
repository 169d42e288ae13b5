# A test of holds made its calls one after another, and outlasted its own leases

**How it showed.** `TestAHoldCoversTheGatewayAndShowsEverywhere` failed once in `make race`, at a load average near 90: the first renewal of a 6 s lease was refused as expired.

**Cause.** It made twelve registrations and then twelve renewals, each waiting for the last, so on a starved machine a renewal was sent after its TTL.

That run kept no times. An independent review repeated the old test 40 times with them, under the race detector, with all processes on one CPU beside busy loops. A renewal was refused in 17 runs, and in several it was the first. Each had been sent at least 6.9 s after its registration was. The earliest of 97 expiries was decided 6.1 s after the last acknowledged call was sent. So no lease ended early, and none was lost that had been renewed in time.

In one more run the renewals were spread over 4.5 s. That is more than half of the TTL, so the holders never fell silent together, and no hold began.

**Fix.** The registrations go together, and so do the renewals. A refused renewal still fails the test, and now says how long it had been. The TTL and all that the test wants are unchanged, as is the system. Starved in the same way, it passed 6 runs of 6.
