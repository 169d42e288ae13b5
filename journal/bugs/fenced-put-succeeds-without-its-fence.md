# In TypeScript and Python, a fenced put succeeded without being stored

**Fixed.** That outcome is now unknown. Raising the fence before returning would have mended this case, but would still give the caller a rival's revision as its own. Writing again could store one call twice.

**How it showed.** An independent test of the clients found it. A broken connection lost the new holder's put, while the old holder stored the same bytes. The put succeeded, and the old holder could still write.

**Cause.** After a try in doubt and then a conflict, an equal value counted as this call's own. A `delete` took an absent key for the same.

**Cost.** A plain `put` or `delete` whose try was stored, and whose answer was lost, now fails with `UnknownOutcomeError`. One whose request was lost is still repeated. An idempotency key would tell the two apart, but values take none, and a shard has room for only so many.

**Test.** "late and lost writes" in `TestPackages`.
