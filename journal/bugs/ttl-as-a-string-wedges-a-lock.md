# In TypeScript, a TTL that was a string wedged a lock

**Fixed.** Both packages refuse a numeric option of the wrong type or range, by name, before they send it.

**How it showed.** An independent test of the clients took `ttlMs` from `process.env`.

**Cause.** The encoder converts a string, so the node granted the lease. The package then added the string to a time, which joins them as text. What was left of the lease came out as 0, so the contender never took its turn, and went on renewing its place at the head of the queue.

**Fix.** In TypeScript the check is in the generated encoders, so that it covers every field of every call. Python raised errors that named no option.

**Cost.** Strings that happened to work, as for `limit`, are refused too.

**Tests.** "a number of the wrong type is refused by name", in each package's own tests.
