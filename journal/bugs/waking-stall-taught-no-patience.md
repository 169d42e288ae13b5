# A stall that ended with a long turn taught a busy cluster no patience

**How it showed.** `TestOneNodesStallMakesABusyClusterPatientWithAll` stalls one node for 300 ms and later another for 260, and wants no epoch for the second. It began to fail when an unrelated change shifted its timing, and was then given a shorter stall.
On twenty seeds, the second stall cost 64 epochs at ad4b8b0, and 44 since.

**Cause.** A busy node wakes with a long turn, so that stall was a silence of about 380 ms. A cluster without room waits up to 480 ms for just that reason. But it learned only from silences of up to 360 ms, and took longer ones for outages.

**Fix.** Where there is no room, it learns from every silence that it would then wait for (`health/timeout.go`). A cluster with room is as before. The twenty seeds now cost 6 epochs, and the first none.

**Tests.** `TestOneNodesStallMakesABusyClusterPatientWithAll`, with its first stall and limit, and `TestPatience`.

**Cost.** After a silence of 360 to 480 ms, a cluster without room takes 480 ms to notice a real failure, for about twenty minutes.
