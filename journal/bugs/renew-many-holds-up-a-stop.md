# A node that was serving `RenewMany` took 30 s to exit after SIGTERM

**Cause.** The call waited only for its renewals, which a node that has stopped taking turns never answers, and the port waits for its calls.

**Fix.** It ends with `UNAVAILABLE` when the node stops, as a pipeline does.

**Test.** `TestANodeThatServesRenewManyStopsPromptly`. **Cost.** None.
