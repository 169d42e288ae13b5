# HTTP ignored a misspelt cursor, and started now

**How it showed.** `/v1/watch?stream=s&cursor=C` gave 200, and skipped all that came after C.

**Cause.** The generated routes ignore a name that they don't know in a query, a pair that they can't parse, and any query of a `POST`.

**Fix.** Every route under `/v1` refuses those with `INVALID_ARGUMENT`, as it does an unknown field in a body.

**Test.** `TestHTTP`.

**Cost.** A caller can no longer add a field of its own to a query, as some do to defeat a cache.
