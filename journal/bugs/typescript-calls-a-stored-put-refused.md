# TypeScript threw `RefusedError` for a put that was stored

**Found by** an independent test of the clients.

**How it showed.** A worker gave its lock's, lease's or handler's `signal` to `put`, and the program closed the client. In 31 of 120 closings the put was refused, and `get` returned its value.

**Cause.** A call that is given up throws its signal's reason. The package's own reason at closing was a `RefusedError`, and it passed that on to the signals that it hands out.

**Fix.** Those signals abort with a `LeaseLostError`. And whatever a signal's reason, a write that has been sent throws no `RefusedError`, but `UnknownOutcomeError`. That also covers a program that aborts its writes with the conflict of one of them, which the others took for their own.

**Cost.** None.

**Test.** "a write that has been sent is not called refused, whatever ends it", in the package's own tests.
