# The packages' watches of a lock or of instances stated no staleness

**Fixed.** Each list has `stalenessMs` or `staleness`, which reads the clock. It still equals a plain list, and nothing more is yielded, so existing programs see no difference.

**How it showed.** It was left over from [the same bug over gRPC and HTTP](watch-lock-is-stale-in-silence.md).

**Cause.** They dropped the progress marks.

**Cost.** Such a watch calls again from its cursor every ten minutes, since `as_of_ms` loosens with the age of the call. No test runs for that long.

**Test.** `TestPackages`, "staleness".

**Found by** the author of the fix to `WatchLock`.
