# With TLS and a round trip of 600 ms, the packages never connected

**Found by** an independent test of the clients.

**How it showed.** No call got through in 65 s, and every node was called silent.

**Cause.** The watchdog runs from the dial, which takes three round trips, and its limit stopped doubling at 1.6 s.

**Fix.** Once nine dials in a row have met only silence, every third gets 6.4 s for its first message. If that comes late, later dials get as long, until one is quick. The limit between messages is unchanged.

**Cost.** Such a client's first call takes about 12 s. After 8 s in which every node was silent, a client may wait 6.4 s at one that still is.

**Test.** `TestPackages`, "slow dial".
