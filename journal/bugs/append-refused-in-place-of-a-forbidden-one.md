# A package could refuse an append in place of a forbidden one

**Found by** an independent test of the clients, by reading.

**How it showed.** A forbidden append timed out, and its call then ended with `PERMISSION_DENIED`. The appends of the one other stream in flight were refused, though they might be stored.

**Cause.** The producer blames a stream if it is the only one without an outcome, and forgot the appends whose time had run out.

**Fix.** Their streams count as suspects until the call ends.

**Cost.** None.

**Test.** "no append is refused in place of a forbidden one whose time has run out", in each package's own tests.
