# HTTP ignored the body of a GET

**How it showed.** An independent tester of the clients found it. A watch with `after` in its body began now, and skipped events in silence.

**Cause.** Only the query was checked for fields that a route would ignore.

**Fix.** A GET with a body other than `{}` is refused.

**Cost.** None.

**Test.** New rows in `TestFailures`.
