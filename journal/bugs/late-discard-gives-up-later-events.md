# A late discard gave up events that were parked after it

**Fixed.** A discard or a retry names the offsets that its client has listed, and touches no others. If it spans several shards, a failure is an unknown outcome and no refusal.

**How it showed.** It was found by reading, in a search for other calls with [the same mistake](../late-requests.md).

**Cause.** The request had only the caller's filter, which the writer applied to whatever was parked when it arrived.

**Cost.** Up to 10 KiB more in the request. Over gRPC and HTTP the node does the listing, so a caller who fears a late call names `stream` and `offset`.

**Test.** `TestGoSaysWhatItHasSeenWheneverItReplacesOrDestroys`.
