# A look-up over gRPC or HTTP said that it was 1 ms stale, when it was 9 s stale

**How it showed.** A partial look-up by prefix waited until its deadline for a dead shard, and then stated the staleness that the other shards had when they answered.

**Cause.** The Go client counts staleness to the call, and the gateway passed that figure on as if it counted to the answer.
So did `tideline discover` and `tideline read`, and `tideline watch` for the lines of a snapshot. DNS, which promises 1 s, didn't count the time that its look-up took.

**Fix.** Pages and listings have `AsOf`, as events had, and whoever passes one on works out its staleness from that at the last moment. DNS asks again if an answer has aged too much.

**Tests.** `TestALookUpCountsTheTimeThatItWaited`, `TestAReadCountsTheTimeThatItTookToPrint` and `TestAnAnswerThatAgedOnItsWayIsNotGiven`.
The simulator now also checks each forwarded answer where it is made, as strictly as a direct one. It had allowed one to be as old as its request, and so missed mutant 17d.

**Cost.** A stated staleness can be more than the caller allowed, by the time that the call took.
