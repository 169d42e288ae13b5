# A standby region's distance was taken for a fault, and it could take every shard

**Found by** an independent test of the core, with delay between real nodes.

**How it showed.** With the documented layout and 70 ms between the regions, `status --check` never passed: each far node had a "slow network". With two near nodes and three far ones, the near ones were blamed. The far zone then wrote every shard, and an append took 175 ms for 10.

**Cause.** A partner was slow if its round trip was far longer than the others', whatever the reason.

**Fix.** `--writer-zones` says where the long link may be. Across that line, the round trip to a zone's nearest partner, and a quarter more, is no lateness (`detector/pings.go`). A node that is further than the rest of its zone is still slow.

**Cost.** Across that line, a lasting delay of a whole zone is no longer reported. Without `--writer-zones` nothing changes, so a far zone is still called slow, which keeps the writers away from it.

**Tests.** `TestAStandbyRegionsDistanceIsNoFault`, `TestANodeThatIsFurtherThanTheRestOfItsZoneIsSlow`.
