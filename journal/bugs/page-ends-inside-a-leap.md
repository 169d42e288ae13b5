# A page's own cursor got `ErrLost`

**Found by** an independent test of the operator's tools.

**How it showed.** After a restart of all nodes, a Go program read a shard in two halves with `ReadOptions.Before`. The first page's cursor failed as one from a history that was given up.

**Cause.** The page ended at `Before`, which lay inside the leap. A cursor there proves a loss.

**Fix.** Such a page ends where the leap does (`pastLeap` in `shard/read.go`).

**Not chosen.** To let any read with `Before` begin inside a leap would hide a real loss from a reader that gives both a saved cursor and an end. So a cursor that a program makes up there still gets the error, with the place to go on from.

**Cost.** `Page.Next` can lie beyond `Before`.

**Test.** `TestAPageThatEndsInsideALeapGivesACursorThatGoesOn`.
