# A pipeline's own deadline settled a producer's appends as unknown before their timeout

**How it showed.** An independent tester found it. Without a quorum, with a gRPC deadline of 3 s and a `timeout_ms` of 8 s, 3 and 15 of 100 calls got the outcome `UNKNOWN` as they ended. Those appends could then not be resent safely.

**Cause.** The appends took the call's deadline, and their outcomes raced with its end.

**Fix.** A producer's appends have only `timeout_ms`, and a call that has ended sends no outcome.

**Test.** `TestACallsOwnDeadlineSettlesNoneOfAProducersAppends`. The tester's script now gets none in 100.

**Cost.** None known.
