# An HTTP call that took over three minutes was closed with no answer

**How it showed.** An independent tester found it. It took a `Grpc-Timeout` of over three minutes.

**Cause.** The time for writing an answer ends three minutes after the request's headers.

**Fix.** A call has at most 170 s.

**Test.** `TestACallWithALongTimeoutEndsWhileItCanStillBeAnswered`. It was not tried again on real processes.

**Cost.** A call that would have taken longer times out.
