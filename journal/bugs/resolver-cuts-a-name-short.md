# The resolver took `web/api#v2` for `web/api`

**Fixed.** A target with `#` or `?` is refused, with the way to write those.

**How it showed.** It was a lead of an independent test of the registry. Calls went to the other service.

**Cause.** A target is a URL, and the resolver read only its path.

**Cost.** None.

**Test.** `TestATargetIsNotTakenForAServiceWithAShorterName`.
