# Each new crowd kept the dead of all earlier ones

**How it showed.** In a model of five writers with TTLs of 10 s, twenty clients were abandoned together every 20 s. The first were still listed 94 s late when the run ended. Holders that started together and then gave up at a steady rate were listed 80 to 100 s late.

**Cause.** A lease that had fallen silent in a crowd was held while its tenant had any crowd, up to `--away-after`.

**Fix.** A lease is no longer held with a crowd once it has been silent for four TTLs, counted by the longest that is silent on any writer (`registry/crowds.go`). That is the three of promise 38, and one since an outage's silences begin up to a TTL apart. The grace follows as before. Both models are now at most 40 s late.
Racks of 10 to 90 that failed over 0 to 20 s, and came back 30, 35, 38 or 45 s after the first cut, lost the same number of leases with and without it, in 512 runs.

**Tests.** `TestLaterCrowdsDoNotKeepTheDeadOfAnEarlierOne` failed before. `TestARacksShortLeasesAreHeldAsLongAsItsLongOnesAtAnotherWriter` guards the other side.

**Cost.** A rack that is away for over four TTLs is no longer kept by another that failed later. Reports of silent clients have a new field, so the peer protocol is version 11.
