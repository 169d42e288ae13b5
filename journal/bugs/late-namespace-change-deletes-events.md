# A late change of a namespace brought back a short retention

**Fixed.** `Namespaces` returns a revision, and `SetNamespace` takes it. Over gRPC and HTTP, `confirm` counts only with it. The refusal has the revision too.

**How it showed.** An independent test of clients' records against the promises found it. A confirmed change to 5 s was given up over HTTP, and one to `forever` was acknowledged. The first then arrived, and events were deleted.

**Cause.** The gateway found the table's revision only when the call arrived, so the consent covered a table that its caller had never seen.

**Cost.** A program that confirms a shorter retention over gRPC or HTTP must now give `revision`. A late change that needs no confirming, and names no revision, can still undo a later one.

**Test.** `TestALateCallUndoesNothing`.
