# After a pause, DNS gave an old list as fresh

**How it showed.** An independent test of the clients and connectors paused a node amid queries for services of 64 instances, and moved an instance of each. Once awake, the node answered new queries with the list from before the pause.

**Cause.** A view was dated from when the look-up's answer was taken up, less its stated staleness. A pause between the two was counted nowhere.

**Fix.** It is dated from when the look-up was asked for. A look-up that takes over a second now ends in SERVFAIL, since nothing shows that its answer is fresh.

**Test.** `TestAListFromBeforeAPauseIsNotFreshAfterIt` failed before.
