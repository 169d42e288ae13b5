# A `SaveCursor` with no cursor and no revision deleted an empty value

**How it showed.** An independent test of the registry saw it once, and it repeated on real nodes. For any other value, that call is a conflict.

**Cause.** The rule that a bare save only moves forwards took a value of no bytes for an absent one.

**Fix.** Deleting anything that exists takes a revision, or `seen`.

**Test.** `TestDeletingAnEmptyValueTakesARevisionLikeAnyOther` failed before.
