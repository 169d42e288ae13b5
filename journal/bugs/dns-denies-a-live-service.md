# DNS denied a live service whose prefix has a capital or a dot

**How it showed.** An independent test of the registry published `Shop/` and `example.com/`. The plain spellings, such as `api.shop.tideline`, got NXDOMAIN in place of the SERVFAIL that gives the name to use.

**Cause.** Lookalikes were sought only for a name that was itself published.

**Fix.** They are also sought for a name above or below the plain spelling of such a prefix. Without one the answer is empty, since the name may be a parent.

**Test.** `TestThePlainSpellingOfAnEscapedPrefixIsNeverDenied` failed before.
