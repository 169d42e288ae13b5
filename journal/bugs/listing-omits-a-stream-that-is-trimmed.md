# A listing left out a stream that was being compacted

**Found by** an independent test of storage.

**How it showed.** A stream that always had an event was missing from 373 of 816 listings.

**Cause.** The last event was sought below the shard's end as the call began, and judged by the trim at its end. A peer's disk and the archive were asked with later trims too.

**Fix.** A listing goes by the trims and floors that it began with. If a last event is really gone meanwhile, and the stream has a newer one, the listing is tried again (`history/list.go`). Giving the newer one mixed two positions, which the simulator's seed 1070 caught.

**Test.** `TestAListingHasAStreamThatIsBeingCompacted`.

**Cost.** A peer that lists for another node no longer applies namespaces' floors, so such a listing may have more empty pages.
