# DNS said that a service had no instances if its name had a character such as `@`.

**How it showed.** `web/api@v2` had an instance, and its answer was empty, with authority.

**Cause.** Package dns gives labels in the notation of a zone file, with escapes. The zone undid only that of a dot.

**Fix.** Each label is packed again by the same package, which gives back the bytes of the query. Names beyond ASCII are now found too.

**Test.** `TestEveryNameInLowerCaseIsFound`, in `nameserver`.

**Cost.** None.
