# A brief run between two clean stops passed for a crash

**How it showed.** An independent test of [the fix for a joining node](stop-while-joining-delays-an-expiry.md) found it, in 19 of 147 tries on real nodes, and at a2e46cfa too. A stopped node was started and stopped again within about 0.1 s, in the 20 s after other nodes had started. Dead leases were then marked on time, but held for `absent_node`.

**Cause.** By a reading of the code: one node's sweep fell within the run, and it told those that had lately started when it had lost the node. The writer's sweeps missed the run, so it kept its own earlier date, and took the later one for a second run after the stop.

**Fix.** Every boot stays for three sweeps after it has its map, as a joining node did already, so each roll has it present. The other way was to leave such an absence out of the reports, but [changes to those](stop-unseen-by-a-node-that-was-cut-off.md) have lost live leases.

**Cost.** A node that is stopped just after its start takes up to 0.3 s longer to exit.

**Test.** `TestANodeThatRunsBrieflyBetweenTwoCleanStopsDelaysNoExpiry` failed before.
