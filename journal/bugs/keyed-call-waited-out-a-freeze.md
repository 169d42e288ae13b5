# A node that was frozen for three minutes stored keyed appends a second time

**How it showed.** An independent tester of the core found it. A caller sent 300 keyed appends by HTTP to a frozen node, kept those connections open, and repeated each at another. After 185 s the first node thawed, and stored all 300 again.

**Cause.** A call's timeout begins when it is read, and the keys had expired. Only pipelines noticed that they had been frozen.

**Fix.** After a freeze of over 20 s, a node answers keyed calls with `UNAVAILABLE` for its next 5 s of running, or 2 s for a registration.
At first that was 5 s for both. An independent tester of the fix found that a holder which renews by repeating its registration then lost its lease, if all nodes had been frozen (`TestANodeThatThawsTakesRegistrationsAgainWithinALeasesGrace`).

**Test.** `TestANodeThatWasLongFrozenStoresNoKeyedCallThatHadWaited` (slow). The tester's script now stores none twice.

**Cost.** Fresh keyed calls are turned away at that node for those 5 s too. A call that the network holds for minutes is still a new write. [One that was read before the freeze](keyed-write-outlasted-its-key.md) was fixed later.
